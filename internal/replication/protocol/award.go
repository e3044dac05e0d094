package protocol

import (
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Succession says when a voter may replace the leader without the bucket. See docs/design/protocol.md.
//
// It gains a failover that takes no longer on a slow bucket, or in an outage. It is off because, while the line is open,
// a leader that loses its quorum cannot go on through the bucket. Turn it on where the loss of the leader while the bucket
// ails is likelier than that of most voters at once. journal/700-the-line-of-succession.md has the figures.
type Succession uint8

const (
	// SuccessionOff has every leader win its epoch by a put.
	SuccessionOff Succession = iota
	// SuccessionAuto opens the line while the bucket ails.
	SuccessionAuto
	// SuccessionAlways also keeps it open while a voter can be spared.
	SuccessionAlways
)

var successionNames = []string{"off", "auto", "always"}

func (s Succession) String() string { return successionNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Succession) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Succession) UnmarshalText(text []byte) error {
	i := slices.Index(successionNames, string(text))
	if i < 0 {
		return errors.New("it must be off, auto or always")
	}
	*s = Succession(i)
	return nil
}

// The rest of this file is what an award asks of every process, whatever its own setting.

// setAward gives a head that is about to be put its award.
func (m *Machine) setAward(next *head.Head) {
	next.Skipped += max(1, next.Epoch-m.head.Epoch) - 1
	switch bid := next.Epoch > m.head.LastEpoch(); {
	case bid && m.Succession == SuccessionOff:
		next.Award = head.Award{}
	case bid, next.Award.ID != 0 && !next.SameTerms(&m.head.Head):
		next.MakeAward()
	}
}

// bidEpoch returns the epoch that a bid would begin.
func (m *Machine) bidEpoch() entry.Epoch { return m.head.LastEpoch() + 1 }

// heirsMayServe reports whether the line is open as far as this node can tell. The seals for a bid would end it.
func (m *Machine) heirsMayServe() bool {
	if m.sealed >= m.head.Award.Last {
		return false
	}
	return m.line.Award == m.head.Award.ID ||
		slices.ContainsFunc(m.peers, func(p *peer) bool { return m.hasStatus(p, true) && p.stance.Line != 0 })
}

// heirsHeadStart returns how long a bidder leaves the field to the heirs.
func (m *Machine) heirsHeadStart() MonoTime {
	if m.heirsMayServe() {
		return 2 * m.commonSilence
	}
	return 0
}
