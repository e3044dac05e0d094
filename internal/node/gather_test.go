package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// inStep returns a member in the middle of a step, while so many entries are being written to its log.
func inStep(entries int) *member {
	m := &member{stepping: true, began: time.Now()}
	(*env)(m).WriteLog(protocol.LogWrite{Entries: make([]*entry.Entry, entries)}, func(error) {})
	m.endStep(true)
	return m
}

func TestOnlyWritesBehindABusyLogAreLeftForALaterStep(t *testing.T) {
	for name, c := range map[string]struct {
		entries int
		then    func(*member)
		left    bool
	}{
		"a busy log":           {gatherEntriesMin, func(*member) {}, true},
		"a light load":         {gatherEntriesMin - 1, func(*member) {}, false},
		"another input":        {gatherEntriesMin, func(m *member) { m.doOrGather(false, func() {}) }, false},
		"a long step":          {gatherEntriesMin, func(*member) { time.Sleep(gatherMax) }, false},
		"the log's write ends": {gatherEntriesMin, func(m *member) { m.logWrite.done(nil) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := inStep(c.entries)
			m.doOrGather(true, func() {})
			c.then(m)
			if left := !m.endStep(false); left != c.left {
				t.Errorf("%s: that the write is left is %v", name, left)
			}
		})
	}
}

func TestASlowDiskDoesNotKeepWritesGathering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := inStep(gatherEntriesMin)
		m.endStep(false)
		if !m.gather(func() {}) || len(m.inbox) != 1 {
			t.Fatal("a write does not wait in the inbox")
		}
		time.Sleep(gatherMax)
		if m.gather(func() {}) {
			t.Error("a late write waits too")
		}
		if !m.enqueue(func() {}) {
			t.Error("a tick starts no step for the write that waits")
		}
	})
}

func TestReadsRenewalsAndAcknowledgementsDoNotGather(t *testing.T) {
	write, renewal := store.Proposal{Command: store.Command{Kind: store.KindTxn}}, store.Proposal{Command: store.Command{Kind: store.KindRenew}}
	call, request := replica.NewWrite(write), &replica.Request{Proposal: &write}
	for i, other := range []*replica.Call{call, replica.NewRead(), replica.NewWrite(renewal)} {
		if got := callsAreOrdinaryWrites([]*replica.Call{call, other}); got != (i == 0) {
			t.Errorf("with call %d: %v", i, got)
		}
	}
	for i, other := range []protocol.Message{request, &replica.Request{}, &replica.Request{Proposal: &renewal}, &protocol.Ack{}} {
		if got := messagesAreOrdinaryWrites([]protocol.Message{request, other}); got != (i == 0) {
			t.Errorf("with message %d: %v", i, got)
		}
	}
}

func TestAReaderThatBringsManyBytesLeavesTheStepToAnotherGoroutine(t *testing.T) {
	m := &member{backlog: make(chan struct{}, 1)} // which has no replica to step
	for range 2 {
		m.doForReader([][]byte{make([]byte, bulkBytesMin/2), make([]byte, bulkBytesMin/2)}, false, func() {})
	}
	if len(m.backlog) != 1 || len(m.inbox) != 2 || !m.stepping {
		t.Errorf("the turn was passed on %d times, with %d inputs", len(m.backlog), len(m.inbox))
	}
}
