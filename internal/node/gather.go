package node

import (
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// A step for a new write sends packets, and each of those wakes a peer for a step of its own. While the logs are busy that
// gains the write little, since it must wait for the syncs in flight anyway. So new writes then gather in the inbox, and
// start no step. Any other input takes them along, in the order of arrival. One is sure to come: the end of the log's write, or a tick.
// See journal/750-writes-gather-behind-a-busy-log.md.
const (
	// gatherEntriesMin in the log's write show that writes come so thick that the next input is near.
	gatherEntriesMin = 16
	// gatherMax after the beginning of a step, a write starts the next. So a slow disk does not set the pace of a quorum that could do without it.
	gatherMax = 500 * time.Microsecond
)

// doOrGather is do, but an input that is only ordinary writes may be left for the next step.
func (m *member) doOrGather(ordinaryWrites bool, input func()) {
	if !ordinaryWrites || !m.gather(input) {
		m.do(input)
	}
}

func (m *member) gather(input func()) (taken bool) {
	m.inboxMu.Lock()
	defer m.inboxMu.Unlock()
	if !m.isGathering() {
		return false
	}
	m.inbox = append(m.inbox, input)
	return true
}

// isGathering needs inboxMu.
func (m *member) isGathering() bool { return !m.gatherUntil.IsZero() && time.Until(m.gatherUntil) > 0 }

// endStep reports whether its caller keeps the turn, which it does if the replica has more to do, or the inbox cannot wait.
func (m *member) endStep(more bool) (turn bool) {
	m.inboxMu.Lock()
	defer m.inboxMu.Unlock()
	m.gatherUntil = time.Time{}
	if m.logWriteEntries >= gatherEntriesMin {
		m.gatherUntil = m.began.Add(gatherMax)
	}
	m.stepping = more || m.inboxDue || len(m.inbox) > 0 && !m.isGathering()
	return m.stepping
}

func callsAreOrdinaryWrites(calls []*replica.Call) bool {
	for _, call := range calls {
		if !call.IsOrdinaryWrite() {
			return false
		}
	}
	return true
}

func messagesAreOrdinaryWrites(messages []protocol.Message) bool {
	for _, msg := range messages {
		if r, ok := msg.(*replica.Request); !ok || !r.IsOrdinaryWrite() {
			return false
		}
	}
	return true
}
