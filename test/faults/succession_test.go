package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

// awaitOpenLine returns the leader and its epoch once every node has heard that the line is open. The head may name another.
func (tr *trial) awaitOpenLine() (leader *cluster.Node, epoch uint64) {
	tr.Helper()
	tr.must(cluster.Await(tr.patience(), "the line of succession to open", func(ctx context.Context) error {
		leader = nil
		for i, n := range tr.cluster.Nodes() {
			var r status.Report
			metrics, metricsErr := n.Get(ctx, "/metrics")
			report, err := n.Get(ctx, status.ReportPath)
			if err := errors.Join(metricsErr, err, json.Unmarshal(report, &r)); err != nil {
				return err
			}
			if !bytes.Contains(metrics, []byte("\ncairn_succession_open 1\n")) || i > 0 && epoch != uint64(r.Epoch) {
				return fmt.Errorf("%s has not heard of it", n)
			}
			if epoch = uint64(r.Epoch); r.Role == status.Leader && r.Succession == "open" {
				leader = n
			}
		}
		if leader == nil {
			return errors.New("no node leads")
		}
		return nil
	}))
	return leader, epoch
}

func TestHeirsServeThroughAnOutageInWhichTwoLeadersFail(t *testing.T) {
	tr := begin(t, setup{cold: true, flags: append(spillFlags(), "--succession", "auto")})
	tr.beginOutage(emulator.OutageErrors)
	first, epoch := tr.awaitOpenLine()
	tr.awaitMoreSpilled(first)
	first.Pause()
	tr.load.Deposed(epoch, tr.load.Now())
	tr.awaitWrites(tr.cluster.Others(first)...)
	tr.load.Burst(first.ClientAddress)
	first.Resume()
	tr.awaitWrites(first)

	second, _ := tr.awaitOpenLine()
	second.Kill()
	tr.awaitWrites(tr.cluster.Others(second)...)
	tr.end()
}

// Its lease is good, the head still names it, and no peer tells it of its heir.
func TestALeaderThatWakesBesideItsHeirCommitsAndUploadsNothing(t *testing.T) {
	tr := begin(t, setup{flags: []string{"--succession", "always", "--lease", "10m"}})
	old, epoch := tr.awaitOpenLine()
	rest := tr.cluster.Others(old)
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors }, rest...)
	old.Pause()
	tr.load.Deposed(epoch, tr.load.Now())
	tr.cluster.Isolate(old)
	tr.awaitWrites(rest...)
	tr.load.Burst(old.ClientAddress)
	tr.carryOn()

	woke := time.Now()
	old.Resume()
	tr.carryOn()
	var sent []emulator.Request
	for _, r := range tr.bucketLog(woke) {
		if r.Client == old.Name && (r.Operation == emulator.Delete || r.Operation == emulator.Put && r.Object != tr.recordObject(old)) {
			sent = append(sent, r)
		}
	}
	if len(sent) > 1 { // one may have been past the lease check
		t.Errorf("after waking, %s sent %+v", old, sent)
	}
	if holder := tr.head().Holder.Name; holder != old.Name {
		t.Errorf("the head names %s, which could not reach the bucket", holder)
	}
	tr.end()
}
