package node

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestAPermitForALaterEpochLetsNoEarlierRequestThrough(t *testing.T) {
	var p permit
	later := monotonic() + time.Hour
	p.set(protocol.WriteFence{Head: later, HeadEpoch: 2, Data: later, Epoch: 2})
	if bucket.CheckGuard(p.guardHead(t.Context(), 1)) == nil || bucket.CheckGuard(p.guardData(t.Context(), 1)) == nil {
		t.Error("a request of epoch 1 passed")
	}
	if bucket.CheckGuard(p.guardHead(t.Context(), 2)) != nil || bucket.CheckGuard(p.guardData(t.Context(), 2)) != nil {
		t.Error("a request of epoch 2 did not pass")
	}
}
