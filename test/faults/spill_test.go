package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var outageFlags = []string{"--lease", "3s", "--outage-lease", "1h"}

func spilledChunks(n *cluster.Node) int {
	files, _ := filepath.Glob(filepath.Join(n.DataDir, "chunks*.spill")) // the pattern is well formed
	return len(files)
}

func (tr *trial) awaitSpill(n *cluster.Node, what string, wanted func(chunks int) bool) {
	tr.Helper()
	tr.must(cluster.Await(tr.waitContext(), fmt.Sprint(n, " to ", what), func(context.Context) error {
		if chunks := spilledChunks(n); !wanted(chunks) {
			return fmt.Errorf("it has %d spilled chunks", chunks)
		}
		return nil
	}))
}

// awaitMoreSpilled waits until the node has spilled twice what its memory may hold.
func (tr *trial) awaitMoreSpilled(n *cluster.Node) {
	tr.Helper()
	goal := spilledChunks(n) + 8 // each chunk is about a quarter of the backlog's limit
	tr.awaitSpill(n, "spill more", func(chunks int) bool { return chunks >= goal })
}

func (tr *trial) awaitDrained() {
	tr.Helper()
	for _, n := range tr.cluster.Nodes() {
		tr.awaitSpill(n, "delete its spill", func(chunks int) bool { return chunks == 0 })
	}
}

// The value caches keep being damaged, so large values too must come from the spill.
func TestABacklogThatOutgrowsMemoryIsServedAndSurvivesTheLeader(t *testing.T) {
	for name, victims := range map[string]func(*trial) []*cluster.Node{
		"the leader is killed": func(tr *trial) []*cluster.Node { return []*cluster.Node{tr.leader()} },
		"every node is killed": func(tr *trial) []*cluster.Node { return tr.cluster.Nodes() },
	} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{cold: true, flags: append([]string{"--backlog-bytes", sized("200000", "100000000")}, outageFlags...)})
			leader, away, killed := tr.leader(), tr.follower(), victims(tr)
			tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
			tr.awaitMoreSpilled(leader)
			away.Pause()
			tr.awaitMoreSpilled(leader)
			away.Resume()
			tr.awaitWrites(tr.cluster.Nodes()...)
			restarted := tr.cluster.Others(leader, away)[0]
			tr.awaitLocalSnapshot(restarted)
			restarted.Kill()
			tr.must(restarted.Start())
			tr.awaitWrites(tr.cluster.Nodes()...)
			tr.requireReadsAndWatches()
			together(killed, (*cluster.Node).Kill)
			tr.setBucket(func(*emulator.Settings) {})
			tr.settle()
			tr.awaitDrained()
			tr.judge()
		})
	}
}

func TestDisksThatTheSpillFillsRefuseWritesAndLoseNone(t *testing.T) {
	const diskBytes = 160_000_000
	b := beginBulk(t, cluster.Config{Flags: append([]string{"--backlog-bytes", "16MiB", "--recent-bytes", "1MiB"}, outageFlags...)})
	for range 3 {
		n, err := b.cluster.NewNode()
		b.must(err)
		mountDisk(t, n, diskBytes)
		b.must(n.Start())
	}
	nodes := b.cluster.Nodes()
	b.awaitAllVote()
	leader := b.leader()
	client := clustertest.Client(t, leader.ClientAddress)
	b.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	for written := 0; !ranOutOfSpace(leader); written += bulkValueBytes {
		ctx, cancel := context.WithTimeout(b.waitContext(), time.Minute)
		err := b.putOnce(ctx, client)
		cancel()
		if err != nil && !strings.Contains(err.Error(), requestid.RefusedText) || written > diskBytes {
			t.Fatalf("after %d bytes: %v", written, err)
		}
		if err != nil {
			break
		}
	}
	if err := b.putOnce(b.waitContext(), client); err == nil || !strings.Contains(err.Error(), requestid.RefusedText) {
		t.Fatalf("a write to full disks got %v, and not a refusal", err)
	}
	for _, n := range nodes {
		b.requireAllOn(n)
	}

	b.setBucket(func(*emulator.Settings) {})
	b.awaitFlush(b.revision)
	b.awaitDrained()
	b.write(bulkValueBytes*len(nodes), 20_000_000, nodes...)
	for _, n := range nodes {
		b.requireAllOn(n)
	}
}
