package protocol

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A headSpy is a world in which the bucket never answers.
type headSpy struct {
	Env
	App
	taken head.Head
	reads int
}

func (s *headSpy) HeadChanged(h head.Head)                    { s.taken = h }
func (s *headSpy) ReadHead(func(head.Version, error))         { s.reads++ }
func (s *headSpy) ReadNodes(string, func([]head.Node, error)) { s.reads++ }

func entriesAfter(p entry.Position, epoch entry.Epoch, n int) (entries []*entry.Entry, last entry.Position) {
	for range n {
		e := entry.Next(p, epoch, entry.Stamp{}, entry.Body{})
		entries, p = append(entries, e), e.Position
	}
	return entries, p
}

func TestALeadersHeadCostsANodeItsBacklogOnlyIfTheirLogsAgree(t *testing.T) {
	_, flushed := entriesAfter(entry.Origin, 1, 5)
	_, confirmed := entriesAfter(flushed, 1, 5)
	for name, c := range map[string]struct {
		from   entry.Position // where the other leader's history leaves this node's
		epoch  entry.Epoch    // of what it has flushed
		length int
		taken  bool
	}{
		"a clone that has got further":           {flushed, 2, 20, false},
		"a clone that is within the backlog":     {flushed, 2, 3, false},
		"a clone that had the same epoch number": {entry.Origin, 1, 20, false},
		"a successor that has only bid":          {flushed, 2, 0, true},
		"a successor that sends what it flushed": {confirmed, 2, 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg, spy := DefaultConfig(), &headSpy{}
			cfg.Self = head.Member{Name: "self", Incarnation: 1}
			known := head.Version{Head: cfg.Bootstrap(1, 0)}
			known.Counter, known.Epoch, known.Holder, known.Tip = 5, 1, head.Member{Name: "own", Incarnation: 2}, flushed
			start := Start{Head: known, Base: confirmed, Spilled: []head.Chunk{{After: flushed, Last: confirmed}}}
			m := New(cfg, spy, spy, slog.New(slog.DiscardHandler), start, Now{Instant: 9 * time.Hour})

			theirs, other := known, head.Member{Name: "other", Incarnation: 3}
			entries, tip := entriesAfter(c.from, c.epoch, c.length)
			theirs.Counter, theirs.Epoch, theirs.Holder, theirs.Tip = 9, 2, other, tip
			m.Receive(other, &Append{Epoch: 2, Head: &theirs, After: c.from, Entries: entries})

			if taken := spy.taken.Holder == other; taken != c.taken {
				t.Errorf("the head was taken: %t", taken)
			}
			if !c.taken && (m.storedTip() != confirmed || spy.reads == 0) {
				t.Errorf("the backlog ends at %v, and the bucket was asked %d times", m.storedTip(), spy.reads)
			}
		})
	}
}

func TestOnlyACommittedEntryRefutesAnotherInItsPlace(t *testing.T) {
	ours, last := entriesAfter(entry.Origin, 1, 4)
	theirs, _ := entriesAfter(entry.Origin, 2, 5)
	m := &Machine{log: log{base: entry.Origin}, settled: last.Index - 1}
	for _, e := range ours {
		m.log.append(entry.Record{Entry: e}, 0)
	}
	for i, e := range theirs {
		if got := m.CommittedOtherThan(e.Position); got != (e.Index <= m.settled) || i < len(ours) && m.CommittedOtherThan(ours[i].Position) {
			t.Errorf("at %v: %t", e.Position, got)
		}
	}
}

// A lenderSpy notes where each copy of a backlog is to begin.
type lenderSpy struct {
	headSpy
	asked []entry.Position
}

func (s *lenderSpy) CopySpilled(_ string, after entry.Position, _ func([]head.Chunk, bool, error)) func() {
	s.asked = append(s.asked, after)
	return func() {}
}

// A clone's backlog follows the flushed tip too.
func TestACopyOfABacklogMustFollowAllThatIsCommitted(t *testing.T) {
	_, flushed := entriesAfter(entry.Origin, 1, 5)
	ours, confirmed := entriesAfter(flushed, 1, 5)
	_, oldest := entriesAfter(flushed, 2, 20)
	cfg, spy := DefaultConfig(), &lenderSpy{}
	cfg.Self = head.Member{Name: "self", Incarnation: 1}
	own, other := head.Member{Name: "own", Incarnation: 2}, head.Member{Name: "other", Incarnation: 3}
	known := head.Version{Head: cfg.Bootstrap(1, 0)}
	known.Counter, known.Epoch, known.Holder, known.Tip = 5, 1, own, flushed
	m := New(cfg, spy, spy, slog.New(slog.DiscardHandler), Start{Head: known, Base: flushed}, Now{Instant: 9 * time.Hour})
	m.Receive(own, &Append{Epoch: 1, After: flushed, Entries: ours, Committed: confirmed.Index})
	m.restore.needed = false

	bid := known
	bid.Counter, bid.Epoch, bid.Holder = 6, 2, other
	m.Receive(other, &Append{Epoch: 2, Head: &bid, After: oldest, Oldest: true, Spilled: oldest.Index, Committed: oldest.Index})
	m.copySpill()
	m.chunksSpilled([]head.Chunk{{After: flushed, Last: confirmed}}, []int64{1}, nil)
	if m.copySpill(); !slices.Equal(spy.asked, []entry.Position{confirmed}) {
		t.Errorf("it has asked for what follows %v, and has committed %v", spy.asked, confirmed)
	}
}
