package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/wire"
)

// A halted node has no leader to say whether it has every confirmed write. It has them if all
// the other nodes have halted too, its log passes through all that they know to be committed, and no
// other such log ends higher: a takeover would choose its own. To end highest is not enough, for an epoch
// may have begun on a head that was put back. So it asks them before it saves a snapshot. If some are gone
// for good, nothing can show that, and the operator must say that it will do. A flag would take
// a restart, which loses the data, so that is said with a file.

const (
	// pollTimeout is how long the other nodes have to notice the loss, and answer.
	pollTimeout  = 5 * time.Second
	pollInterval = 100 * time.Millisecond
)

// A poll is the last round of questions to the other nodes.
type poll struct {
	id        uint64
	ends      map[string]entry.Position // of the logs of those that have answered
	confirmed entry.Position            // the furthest that any of them, or this node, knows to be committed
}

// Remnant implements etcdapi.Halter.
func (m *member) Remnant() (*store.State, []entry.Record) {
	if m.view.Load().status.HeadLost == nil {
		return nil, nil
	}
	return m.wholeLog(func() bool { return m.replica.Halted() != nil })
}

// wholeLog returns the state at the end of the log, and the records that this node has not shown.
// The state is nil if it has restored nothing, or unless wanted, which is called in a step.
func (m *member) wholeLog(wanted func() bool) (*store.State, []entry.Record) {
	var (
		state   *store.State
		unshown []entry.Record
	)
	take := func() error {
		if !wanted() {
			return nil
		}
		// A node that has never had a leader has shown nothing, not even who its users are.
		// It is still catching up, so no other call gets to see this.
		if state, unshown = m.replica.Remnant(); state != nil && m.history.Current() == nil {
			m.history.Reset(m.replica.Committed())
		}
		return nil
	}
	if m.doAndWait(take) != nil {
		return nil, nil
	}
	return state, unshown
}

// CheckRemnant implements etcdapi.Halter.
func (m *member) CheckRemnant(ctx context.Context, at entry.Position) error {
	// The name holds for this log alone, so a file that was forgotten excuses no later loss.
	consent := filepath.Join(m.DataDir, fmt.Sprintf("accept-loss.%016x", uint64(at.Checksum)))
	if _, err := os.Stat(consent); err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var silent, ahead []string
	var confirmed entry.Position
	var holds bool
	for id := randomID(); ; {
		if err := m.doAndWait(func() error {
			silent, ahead = m.pollOthers(id, at)
			confirmed = m.poll.confirmed
			holds = confirmed.Index <= at.Index && m.replica.Holds(confirmed)
			return nil
		}); err != nil {
			return err
		}
		if len(silent) == 0 || wait.Sleep(ctx, pollInterval) != nil {
			break
		}
	}
	var why string
	switch {
	case len(ahead) > 0:
		why = fmt.Sprintf("the log of each of %v reaches further. Save the snapshot there", ahead)
	case !holds:
		why = fmt.Sprintf("its log does not pass through revision %d of epoch %d, which was confirmed. Try another node, or put the bucket's objects back", confirmed.Revision, confirmed.Epoch)
	case len(silent) > 0:
		why = fmt.Sprintf("it cannot tell what %v have, which do not answer or have not halted. Try again, or save the snapshot there", silent)
	default:
		return nil
	}
	return fmt.Errorf("this node has halted, and may lack confirmed writes: %s. If that cannot be done, create the file %s on this node to accept the loss", why, consent)
}

// pollOthers asks the nodes that have not answered poll id yet. It returns them, and those whose logs end after at.
func (m *member) pollOthers(id uint64, at entry.Position) (silent, ahead []string) {
	if m.poll.id != id {
		m.poll = poll{id, map[string]entry.Position{}, m.replica.Confirmed()}
	}
	if reach := m.replica.Reach(); reach.Compare(at) < 0 {
		at = reach
	}
	for _, name := range m.replica.Others() {
		switch end, answered := m.poll.ends[name]; {
		case !answered:
			silent = append(silent, name)
			(*env)(m).Send(name, &wire.Halt{Poll: id, Confirmed: m.poll.confirmed})
		case end.Compare(at) > 0:
			ahead = append(ahead, name)
		}
	}
	return silent, ahead
}

func (m *member) receiveHalt(from string, h *wire.Halt) {
	switch {
	case h.Answers && h.Poll == m.poll.id && m.poll.ends != nil:
		m.poll.ends[from] = h.Last
		if h.Confirmed.Compare(m.poll.confirmed) > 0 {
			m.poll.confirmed = h.Confirmed
		}
	case !h.Answers && m.replica.Halted() != nil:
		answer := &wire.Halt{Poll: h.Poll, Answers: true, Confirmed: m.replica.Confirmed()}
		if m.replica.Holds(h.Confirmed) {
			answer.Last = m.replica.Reach()
		}
		(*env)(m).Send(from, answer)
	}
}
