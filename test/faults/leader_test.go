package faults

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/record"
)

const headObject = cluster.Prefix + "/head"

func TestAKilledLeaderLosesNoWriteAndNoWatcherMissesAChange(t *testing.T) {
	tr := begin(t, setup{evenIfShort: true})
	leader := tr.leader()
	leader.Kill()
	tr.awaitSuccessor(leader)
	tr.carryOn()
	tr.requireNoFailures(tr.end(), func(op *record.Op) bool { return op.Endpoint == leader.ClientAddress })
}

func TestLeaderPausedPastItsLeaseCommitsAndUploadsNothing(t *testing.T) {
	const pause = 20 * time.Second
	tr := begin(t, setup{})
	leader, before := tr.pauseLeaderAwaitingAHeadPut()
	frozen := tr.load.Now()
	tr.load.Deposed(uint64(before.Epoch), frozen)
	tr.awaitSuccessor(leader)
	time.Sleep(frozen + pause - tr.load.Now())
	// These queue at its socket, and must not be answered from its stale state.
	tr.load.Burst(leader.ClientAddress)
	tr.carryOn()

	woke := time.Now()
	leader.Resume()
	tr.awaitHead("it to vote again", func(h head.Head) bool { return votes(h, leader) })
	tr.awaitWrites(leader)
	ownRecord := tr.recordObject(leader)
	uploads := slices.DeleteFunc(tr.bucketLog(woke), func(r emulator.Request) bool {
		return r.Client != leader.Name || r.Operation != emulator.Put && r.Operation != emulator.Delete ||
			r.Operation == emulator.Put && r.Object == ownRecord
	})
	rec := tr.end()

	// One request may have been past the lease check, but not a put of the head.
	for _, r := range uploads {
		named := slices.ContainsFunc(tr.reader.Chunks, func(c head.Chunk) bool { return strings.HasSuffix(r.Object, objname.Chunk(c)) })
		if len(uploads) > 1 || r.Object == headObject || named {
			t.Errorf("after waking, %s sent %+v", leader, r)
		}
	}
	tr.requireNoFailures(rec, func(op *record.Op) bool { return op.Endpoint == leader.ClientAddress })
}

// pauseLeaderAwaitingAHeadPut freezes the leader when it has sent a renewal and
// has no answer. It will wake to good news that is long out of date. And as it
// has one put of the head in doubt at a time, no other is past the lease check.
// It also returns a head of that leader's. One that was read after the pause might be its successor's.
func (tr *trial) pauseLeaderAwaitingAHeadPut() (leader *cluster.Node, before head.Head) {
	tr.Helper()
	since := time.Now()
	awaiting := func() bool {
		return slices.ContainsFunc(tr.bucketLog(since), func(r emulator.Request) bool {
			return r.Client == leader.Name && r.Operation == emulator.Put && r.Object == headObject && r.Status == 0
		})
	}
	tr.must(cluster.Await(tr.patience(), "a put of the head", func(context.Context) error {
		if leader, before = tr.leader(), tr.head(); before.Holder.Name == leader.Name && awaiting() {
			if leader.Pause(); awaiting() {
				return nil
			}
			leader.Resume()
		}
		return errors.New("none is in flight")
	}))
	return leader, before
}

func (tr *trial) bucketLog(since time.Time) []emulator.Request {
	tr.Helper()
	log, err := tr.cluster.Emulator().Log(tr.patience(), since)
	tr.must(err)
	return log
}

func TestLeaderPausedWithinItsLeaseCommitsNothingAndServesNoStaleRead(t *testing.T) {
	tr := begin(t, setup{flags: []string{"--lease", "10m"}})
	for _, newsQueues := range []bool{true, false, true, false, true} {
		leader := tr.leader()
		before := tr.head()
		leader.Pause()
		tr.load.Deposed(uint64(before.Epoch), tr.load.Now())
		if !newsQueues { // in its sockets, to be read as it wakes
			tr.cluster.Isolate(leader)
		}
		tr.awaitSuccessor(leader)
		// It wakes with a good lease, and no peer or bucket to ask.
		tr.cluster.Isolate(leader)
		tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }, leader)
		tr.load.Burst(leader.ClientAddress)
		leader.Resume()
		tr.carryOn()
		tr.mend()
		tr.awaitAllVote()
		tr.awaitWrites(leader)
	}
	tr.end()
}

func TestMajorityTakesOverFromALeaderThatIsCutOff(t *testing.T) {
	parallel(t)
	silence := func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }
	for name, cut := range map[string]func(*trial, *cluster.Node){
		"from the bucket":    func(tr *trial, leader *cluster.Node) { tr.setBucket(silence, leader) },
		"from its followers": func(tr *trial, leader *cluster.Node) { tr.cluster.Isolate(leader) },
		"from both": func(tr *trial, leader *cluster.Node) {
			tr.setBucket(silence, leader)
			tr.cluster.Isolate(leader)
		},
		"unheard": func(tr *trial, leader *cluster.Node) {
			for _, n := range tr.cluster.Others(leader) {
				tr.cluster.Cut(leader, n)
			}
		},
		"deaf": func(tr *trial, leader *cluster.Node) {
			for _, n := range tr.cluster.Others(leader) {
				tr.cluster.Cut(n, leader)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{})
			leader := tr.leader()
			cut(tr, leader)
			tr.awaitSuccessor(leader)
			tr.load.Burst(leader.ClientAddress)
			tr.carryOn()
			tr.requireNoFailures(tr.end(), func(op *record.Op) bool { return op.Endpoint == leader.ClientAddress })
		})
	}
}

// recordObject returns the name in the emulator of n's record.
func (tr *trial) recordObject(n *cluster.Node) string {
	h, err := tr.cluster.Head(tr.patience())
	tr.must(err)
	return cluster.Prefix + "/" + objname.Node(h.Cluster, n.Name)
}
