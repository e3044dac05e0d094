package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// spillFlags make an outage soon outlast the leader lease, and its backlog outgrow the memory.
func spillFlags() []string {
	return []string{"--lease", shortLease.String(), "--backlog-bytes", sized("200000", "100000000")}
}

func spilledChunks(n *cluster.Node) int {
	files, _ := filepath.Glob(filepath.Join(n.DataDir, archive.SpillDir, "chunks*")) // the pattern is well formed
	return len(files)
}

// beginOutage waits until the outage lease is in force, which takes a put of the head after all nodes have started.
func (tr *trial) beginOutage(outage emulator.Outage) {
	tr.Helper()
	decided := tr.awaitHead("the outage lease", func(h head.Head) bool { return h.Keep.OutageLease > 0 })
	tr.awaitHead("the leader to know of it", func(h head.Head) bool { return h.Counter > decided.Counter })
	tr.setBucket(func(s *emulator.Settings) { s.Outage = outage })
}

func (tr *trial) awaitSpill(n *cluster.Node, what string, wanted func(chunks int) bool) {
	tr.Helper()
	tr.must(cluster.Await(tr.patience(), fmt.Sprint(n, " to ", what), func(context.Context) error {
		if chunks := spilledChunks(n); !wanted(chunks) {
			return fmt.Errorf("it has %d spilled chunks", chunks)
		}
		return nil
	}))
}

// awaitMoreSpilled waits until the node has spilled twice what its memory may hold.
func (tr *trial) awaitMoreSpilled(n *cluster.Node) {
	tr.Helper()
	goal := spilledChunks(n) + 16 // each chunk is about an eighth of the backlog's limit
	tr.awaitSpill(n, "spill more", func(chunks int) bool { return chunks >= goal })
}

func (tr *trial) awaitDrained() {
	tr.Helper()
	for _, n := range tr.cluster.Nodes() {
		tr.awaitSpill(n, "delete its spill", func(chunks int) bool { return chunks == 0 })
	}
}

// requireReplay needs each node to show the keys as an earlier read found them, and every revision since.
func (tr *trial) requireReplay(then *clientv3.GetResponse) {
	tr.Helper()
	from, through := then.Header.Revision, tr.load.Revision()
	for _, n := range tr.cluster.Nodes() {
		client := clustertest.Client(tr.T, n.ClientAddress)
		read, err := client.Get(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithRev(from))
		tr.must(err)
		if fmt.Sprint(read.Kvs) != fmt.Sprint(then.Kvs) {
			tr.Errorf("%s shows other keys at revision %d than were there", n, from)
		}
		at := from
		for watched := range client.Watch(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithRev(from+1), clientv3.WithPrevKV()) {
			for _, e := range watched.Events {
				if step := e.Kv.ModRevision - at; step < 0 || step > 1 || e.IsModify() && e.PrevKv == nil {
					tr.Fatalf("after revision %d, %s delivered %v", at, n, e)
				}
				at = e.Kv.ModRevision
			}
			if at >= through {
				break
			}
		}
		if at < through {
			tr.Fatalf("%s replayed only to revision %d of %d", n, at, through)
		}
	}
}

func TestNoCallFailsInAnOutageThatOutgrowsTheLeaseAndTheMemory(t *testing.T) {
	parallel(t)
	for _, outage := range []emulator.Outage{emulator.OutageErrors, emulator.OutageSilence} {
		t.Run(string(outage), func(t *testing.T) {
			tr := begin(t, setup{keepHistory: true, flags: spillFlags()})
			leader := tr.leader()
			client := clustertest.Client(t, leader.ClientAddress)
			tr.beginOutage(outage)
			tr.awaitMoreSpilled(leader)
			then, err := client.Get(tr.patience(), "", clientv3.WithPrefix())
			tr.must(err)
			time.Sleep(shortLease)
			tr.awaitMoreSpilled(leader)
			tr.awaitWrites(tr.cluster.Nodes()...)
			tr.requireReplay(then)
			status, err := client.Status(tr.patience(), leader.ClientAddress)
			tr.must(err)
			for _, says := range []string{"writes go on without the bucket", "they stop in", "with room for"} {
				if !strings.Contains(fmt.Sprint(status.Errors), says) {
					t.Errorf("the status %q lacks %q", status.Errors, says)
				}
			}
			tr.settle()
			tr.awaitDrained()
			tr.requireNoFailures(tr.judge(), func(*record.Op) bool { return false })
		})
	}
}

// It skips ahead to the end of the files, so all that it was away for must then be served from those.
func TestAFollowerThatHasCopiedTheBacklogServesItsHistoryWithoutTheBucket(t *testing.T) {
	tr := begin(t, setup{keepHistory: true, flags: append(spillFlags(), "--recent-bytes", "50000")})
	leader, away := tr.leader(), tr.follower()
	tr.beginOutage(emulator.OutageSilence)
	tr.awaitMoreSpilled(leader)
	then, err := clustertest.Client(t, away.ClientAddress).Get(tr.patience(), "", clientv3.WithPrefix())
	tr.must(err)
	away.Pause()
	tr.awaitMoreSpilled(leader)
	tr.awaitMoreSpilled(leader)
	away.Resume()
	tr.awaitWrites(tr.cluster.Nodes()...)
	if !strings.Contains(away.Log(), "restored from the backlog") {
		t.Error("it has caught up without copying")
	}
	tr.requireReplay(then)
	tr.settle()
	tr.awaitDrained()
	tr.judge()
}

// The value caches keep being damaged, so large values too must come from the spill.
func TestABacklogOnTheDisksSurvivesItsLeader(t *testing.T) {
	parallel(t)
	for _, killAll := range []bool{false, true} {
		t.Run(fmt.Sprint("and all nodes: ", killAll), func(t *testing.T) {
			tr := begin(t, setup{cold: true, flags: spillFlags()})
			leader, away := tr.leader(), tr.follower()
			tr.beginOutage(emulator.OutageErrors)
			tr.awaitMoreSpilled(leader)
			away.Pause()
			tr.awaitMoreSpilled(leader)
			away.Resume()
			tr.awaitWrites(tr.cluster.Nodes()...)
			if leader.Kill(); killAll {
				together(tr.cluster.Others(leader), (*cluster.Node).Kill)
			}
			tr.must(leader.WipeDisk())
			tr.settle()
			tr.awaitDrained()
			tr.judge()
		})
	}
}

func TestDisksThatTheBacklogFillsRefuseWritesAndLoseNone(t *testing.T) {
	const diskBytes = 600_000_000
	b := beginBulk(t, cluster.Config{Flags: []string{"--lease", shortLease.String(), "--backlog-bytes", "16MiB", "--recent-bytes", "1MiB"}})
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
	b.beginOutage(emulator.OutageErrors)
	var err error
	for written := 0; err == nil && written < diskBytes; written += bulkValueBytes {
		err = b.putOnce(b.patience(), client)
	}
	if err == nil || !strings.Contains(err.Error(), requestid.RefusedText) {
		t.Fatalf("a write to full disks got %v, and not a refusal", err)
	}
	for _, n := range nodes {
		if spilledChunks(n) < 16 || ranOutOfSpace(n) {
			t.Errorf("%s has spilled %d chunks; it ran out of space: %v", n, spilledChunks(n), ranOutOfSpace(n))
		}
		client := clustertest.Client(t, n.ClientAddress)
		_, err := client.Get(b.patience(), "/") // so that the node has caught up
		b.must(err)
		b.requireAllAt(n, client)
	}

	b.setBucket(func(*emulator.Settings) {})
	b.awaitFlush(b.revision)
	b.awaitDrained()
	b.write(bulkValueBytes*len(nodes), 20_000_000, nodes...)
	for _, n := range nodes {
		b.requireAllOn(n)
	}
}
