package cluster

import (
	"context"
	"sync"
	"time"
)

// flood offers several times the writes that the links can carry, and kills the leader meanwhile.
func (t *turn) flood() {
	for _, from := range t.all() {
		for _, to := range t.all() {
			t.network.Narrow(from, to, 500_000)
		}
	}
	ctx, cancel := context.WithCancel(t.ctx)
	var load sync.WaitGroup
	load.Go(func() { t.rec.Flood(ctx) })
	t.wait(8 * time.Second)
	t.kill(t.leader)
	t.wait(5 * time.Second)
	cancel()
	t.must(t.heal())
	load.Wait()
}

// cutSnapshotsShort kills each leader before it can finish a large snapshot. Then a
// node and a copy of the bucket must restore from what those leaders made between them.
func (t *turn) cutSnapshotsShort() {
	t.rec.Ballast(t.ctx, func() {
		t.repeat(3*pause, 2*time.Second, func() {
			if leader := t.rec.Leader(); leader >= 0 {
				t.wait(4 * time.Second)
				t.kill(leader)
				t.must(t.revive())
			}
		})
		t.copyForRestore()
		t.wipeInTurn()
		t.copyForRestore()
	})
}
