package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestAFenceForALaterEpochLetsNoEarlierRequestThrough(t *testing.T) {
	var p writeFence
	later := protocol.Grant{Epoch: 2, Until: monotonic() + time.Hour}
	p.set(protocol.WriteFence{Head: later, Data: later})
	if bucket.CheckGuard(p.head.guard(t.Context(), 1)) == nil || bucket.CheckGuard(p.data.guard(t.Context(), 1)) == nil {
		t.Error("a request of epoch 1 passed")
	}
	if bucket.CheckGuard(p.head.guard(t.Context(), 2)) != nil || bucket.CheckGuard(p.data.guard(t.Context(), 2)) != nil {
		t.Error("a request of epoch 2 did not pass")
	}
}

func TestARequestWaitsOutAStallAndGoesOnOnlyIfItsEpochDoes(t *testing.T) {
	for epoch, want := range map[entry.Epoch]error{1: nil, 2: errFenced} {
		synctest.Test(t, func(t *testing.T) {
			var g grant
			g.set(protocol.Grant{Epoch: 1})
			answer := make(chan error, 1)
			go func() { answer <- bucket.CheckGuard(g.guard(t.Context(), 1)) }()
			if time.Sleep(time.Second); len(answer) > 0 {
				t.Fatalf("it did not wait: %v", <-answer)
			}
			g.set(protocol.Grant{Epoch: epoch, Until: monotonic() + time.Hour})
			if err := <-answer; err != want {
				t.Errorf("once the grant was for epoch %d: %v", epoch, err)
			}
		})
	}
}
