package rebuild_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

func TestALostHeadIsRebuiltWithAllThatSurvives(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		l := NewLeader(t, Small, archive.Policy{
			Retention: time.Duration(draw("retention", 0, 3)) * time.Second, DeleteGrace: time.Duration(draw("grace", 0, 5)) * time.Second,
			SnapshotChunks: draw("snapshot chunks", 2, 7, 0), IndexChunks: draw("fold", 1, 3, 0),
		})
		l.Run(1, 3)
		old, saves, unproven := l.Contents(objname.Head), draw("saves", 0, 1) == 1, false
		for range 3 {
			l.Inline = saves && draw("inline", 0, 1) == 1
			if draw("takeover", 0, 1) == 1 {
				// The deposed leader has uploaded more than its successor will ever write.
				state, records := l.States[l.Latest.Tip.Index], make([]entry.Record, 200)
				for i := range records {
					state, records[i] = state.Apply(entry.Next(state.Position(), l.Latest.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
				}
				Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, records))
				l.TakeOver()
				if draw("record", 0, 1) == 1 {
					l.PutRecord()
					unproven = false
				} else if l.Inline {
					unproven = true // so far only the saved log shows that this epoch was won here
				}
			}
			l.Run(draw("seconds", 1, 7, 20), draw("writes", 1, 4))
		}
		last := l.Latest.Tip.Index
		for range 5 {
			l.Write()
		}
		losses := []head.Loss{head.Missing, head.Damaged}
		if saves {
			l.SaveLog(l.Latest.Tip.Index, l.Latest.Chunks)
			last, losses = l.State().Position().Index, append(losses, head.RolledBack)
		}
		loss := rapid.SampledFrom(losses).Draw(r, "loss")
		l.Replace(objname.Head, map[head.Loss][]byte{head.Damaged: old[1:], head.RolledBack: old}[loss])
		if unproven {
			found, _ := l.Reader().CurrentHead(l.Ctx)
			if _, err := FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, found); errors.Is(err, ErrBranched) {
				l.PutRecord()
			}
		}
		l.WantRebuilt(loss, last)
	})
}

// The command advises starting the nodes, and an operator may do so while its question is on the screen.
func TestARebuildRefusesIfTheBucketHasGainedHistorySinceItsPlan(t *testing.T) {
	for name, gain := range map[string]func(l *Leader, lost []byte){
		"a node saves its log": func(l *Leader, _ []byte) {
			l.Append(entry.Body{})
			l.SaveLog(l.Latest.Tip.Index, nil)
		},
		"the head is put back, used and lost again": func(l *Leader, lost []byte) {
			l.Replace(objname.Head, lost)
			l.Run(1, 3)
			l.Replace(objname.Head, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := NewLeader(t, Small, archive.Policy{})
			l.Run(2, 3)
			lost := l.Contents(objname.Head)
			l.Replace(objname.Head, nil)
			remains := Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}))
			gain(l, lost)
			before := l.Names("")
			if _, err := Head(l.Ctx, l.Reader(), remains, l.Latest.Head); err == nil || !slices.Equal(l.Names(""), before) {
				t.Fatalf("got %v, and the bucket has %v", err, l.Names(""))
			}
			l.WantRebuilt(head.Missing, l.State().Position().Index)
		})
	}
}

func TestARebuiltHeadKeepsTheRestorablePast(t *testing.T) {
	l := Busy(t)
	l.Flush()
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
	revision := l.Latest.Floor.Revision + 1
	if state, _, err := l.Reader().RestoreAt(l.Ctx, archive.RestorePoint{Revision: revision}); err != nil || state.Revision() != revision {
		t.Fatal(err)
	}
}

func TestARebuildPassesOverASnapshotThatLacksItsLastPart(t *testing.T) {
	l := Busy(t)
	l.Flush()
	newest := l.Latest.Snapshots[len(l.Latest.Snapshots)-1]
	l.Replace(objname.Part(newest, newest.Parts-1), nil)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
}

func TestARebuildPassesOverARecoveryThatLostToALeader(t *testing.T) {
	l, tail := stranded(t)
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "put" && name == objname.Head {
			l.PutHead()
		}
		return nil
	})
	if _, err := Recover(l.Ctx, l.Reader(), l.Latest, tail); !errors.Is(err, archive.ErrHeadMoved) {
		t.Fatal(err)
	}
	l.Bucket.Intercept(nil)
	l.Run(3, 10)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
}

func TestTheIndexOfAnInterruptedRebuildShowsNoRollback(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(4, 3)
	newest := l.Contents(objname.Head)
	for range 3 {
		l.Write()
	}
	Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, l.Records[l.Latest.Tip.Index:]))
	l.Replace(objname.Head, nil)
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "put" && name == objname.Head {
			return ErrFlaky
		}
		return nil
	})
	a := l.Reader()
	if _, err := Head(l.Ctx, a, Must(FindSurvivors(l.Ctx, a, l.Latest.Cluster, head.Version{})), l.Latest.Head); err == nil {
		t.Fatal("the rebuild was not interrupted")
	}
	l.Bucket.Intercept(nil)
	l.Replace(objname.Head, newest)
	if _, err := l.Reader().CheckedHead(l.Ctx); err != nil {
		t.Error(err)
	}
}

func TestARebuildMakesNoClusterOfAnInterruptedImport(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Replace(objname.Head, nil)
	l.Bucket.Intercept(func(_, name string) error {
		if strings.HasSuffix(name, objname.MetaSuffix) {
			return ErrFlaky
		}
		return nil
	})
	seed := store.Seed{Revision: 2, Keys: []*entry.KeyValue{{Key: Key(1), CreateRevision: 2, ModRevision: 2, Version: 1}}}
	if _, err := bootstrap.Import(l.Ctx, l.Reader(), l.Latest.Head, Must(seed.State())); err == nil || len(l.Names("")) == 0 {
		t.Fatalf("the import ended with %v, and left %v", err, l.Names(""))
	}
	l.Bucket.Intercept(nil)
	if remains, err := FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); err == nil {
		t.Errorf("a rebuild would keep all through %v", remains.Last)
	}
}

// foreignCluster returns one that has gone further than l, by epoch and perhaps by index.
func foreignCluster(t *testing.T, p archive.Policy, seconds int) *Leader {
	other := NewLeaderOf(t, 8, Small, p)
	other.Random, other.Skew = rand.New(rand.NewPCG(3, 4)), time.Hour
	for range 3 {
		other.TakeOver()
	}
	other.Run(seconds, 3)
	return other
}

func TestARebuildKeepsOurHistoryAndNotAnotherClustersBesideIt(t *testing.T) {
	for _, foreignSeconds := range []int{2, 30} {
		for _, saves := range []bool{false, true} {
			l := NewLeader(t, Small, archive.Policy{})
			l.Run(6, 3)
			l.PutRecord()
			l.Run(3, 3)
			if saves {
				l.Append(entry.Body{})
				l.SaveLog(l.Latest.Tip.Index, nil)
			}
			l.CopyObjectsOf(foreignCluster(t, archive.Policy{SnapshotChunks: 4}, foreignSeconds))
			l.Replace(objname.Head, nil)
			l.WantRebuilt(head.Missing, l.State().Position().Index)
		}
	}
}

func TestARebuildKeepsARecoveryThatGaveUpWhatANodeRemembers(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 3)
	kept := l.Latest.Tip.Index
	l.Run(1, 3)
	l.PutRecord()
	l.Replace(objname.Chunk(l.Latest.Chunks[len(l.Latest.Chunks)-1]), nil)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, kept)

	recovered := Must(l.Reader().CurrentHead(l.Ctx))
	l.Replace(objname.Head, nil)
	// Until a node has gone on from it, it is made again: with the same entries, the same warning, and a later jump.
	again := Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}))
	highest, epoch := again.Traced()
	if again.Last.Index != kept || again.Lost.Object == "" || highest < recovered.Tip.Revision || epoch < recovered.Epoch {
		t.Errorf("the remains reach %v, lack %v, and know of revision %d in epoch %d", again.Last, again.Lost, highest, epoch)
	}
	if err := l.Reader().PutNode(l.Ctx, head.Node{Member: head.Member{Name: "later", Incarnation: 1}, Seen: recovered.Mark()}); err != nil {
		t.Fatal(err)
	}
	if remains := Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{})); remains.Last != recovered.Tip {
		t.Errorf("the remains reach %v, not %v", remains.Last, recovered.Tip)
	}
}

func TestARebuildDoesNotChooseBetweenTheBucketsBranchAndACopys(t *testing.T) {
	for name, mix := range map[string]func(l, onCopy *Leader, fork entry.Index){
		"a saved log against chunks": func(l, onCopy *Leader, fork entry.Index) {
			l.Run(3, 3)
			l.Save(onCopy.SavedLog("x", fork, nil))
		},
		"a saved log against a saved log": func(l, onCopy *Leader, fork entry.Index) {
			l.Append(entry.Body{})
			l.SaveLog(fork, nil)
			l.Save(onCopy.SavedLog("x", fork, nil))
		},
		"a saved log against that of an heir on the copy": func(l, onCopy *Leader, fork entry.Index) {
			l.Append(entry.Body{})
			l.SaveLog(fork, nil)
			l.PutRecord()
			onCopy.Latest.MakeAward()
			seen := onCopy.Latest.Mark()
			onCopy.TakeOver()
			onCopy.Write()
			log, entries := onCopy.SavedLog("x", fork, nil)
			log.Seen = seen
			l.Save(log, entries)
		},
		"chunks against a record": func(l, onCopy *Leader, _ entry.Index) {
			l.Run(1, 3)
			l.PutRecord()
			l.CopyObjectsOf(onCopy)
		},
		"chunks against an index": func(l, onCopy *Leader, _ entry.Index) {
			l.Run(9, 3)
			l.CopyObjectsOf(onCopy)
		},
		"two holders of one epoch": func(l, onCopy *Leader, _ entry.Index) {
			l.TakeOver()
			l.Run(1, 3)
			l.CopyObjectsOf(onCopy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := NewLeader(t, Small, archive.Policy{IndexChunks: 5})
			l.Run(2, 3)
			onCopy := l.CopyBucket()
			onCopy.Run(2, 3)
			mix(l, onCopy, l.Latest.Tip.Index)
			l.Replace(objname.Head, nil)
			_, err := FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{})
			if !errors.Is(err, ErrBranched) || strings.Count(err.Error(), "/0000000000000007/") != 2 {
				t.Errorf("got %v, which should name an object of each branch", err)
			}
		})
	}
}

// A rival bids on a head that was put back, and halts once it has read the old leader's record.
func TestARebuildPassesOverABranchThatHasOnlyItsOpeningEntry(t *testing.T) {
	for name, story := range map[string]struct {
		rival   func(*Leader)
		refused bool
	}{
		"in its log":         {rival: func(*Leader) {}},
		"in a chunk too":     {rival: (*Leader).Flush},
		"and then a write":   {rival: (*Leader).Write, refused: true},
		"which a head names": {rival: func(l *Leader) { l.Flush(); l.PutRecord() }, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := NewLeader(t, Small, archive.Policy{})
			l.Run(2, 3)
			older, rival := l.Latest.Mark(), l.CopyBucket()
			l.Run(2, 3)
			l.SaveLog(older.Tip.Index, nil)
			story.rival(rival)
			log, entries := rival.SavedLog("x", older.Tip.Index, nil)
			if !story.refused {
				log.Seen.Tip = older.Tip
			}
			l.Save(log, entries)
			l.CopyObjectsOf(rival)
			l.Replace(objname.Head, nil)
			if !story.refused {
				l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
			} else if _, err := FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); !errors.Is(err, ErrBranched) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// The head that was lost had changed only the voters, and they confirmed writes that the rival never saw.
func TestAnEpochThatWasWonOnAHeadThatWasPutBackOutranksNothing(t *testing.T) {
	for _, loss := range []head.Loss{head.RolledBack, head.Missing} {
		l := NewLeader(t, Small, archive.Policy{})
		l.Run(2, 3)
		rival := l.CopyBucket()
		l.PutHead()
		l.Do(store.Put(&pb.PutRequest{Key: Key(1)}))
		l.SaveLog(l.Latest.Tip.Index, nil)
		l.Save(rival.SavedLog("x", l.Latest.Tip.Index, nil))
		l.Replace(objname.Head, rival.Contents(objname.Head))
		if loss == head.Missing {
			l.Replace(objname.Head, nil)
		}
		l.WantRebuilt(loss, l.State().Position().Index)
	}
}

// Nothing tells the copy's leader from a successor here, so the operator must be told.
func TestABranchThatALaterEpochOutranksIsShown(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 3)
	onCopy := l.CopyBucket()
	onCopy.Run(2, 3)
	l.Run(1, 3)
	l.CopyObjectsOf(onCopy)
	l.Replace(objname.Head, nil)
	remains := Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}))
	if remains.Last != onCopy.Latest.Tip || remains.Superseded.At != l.Latest.Tip {
		t.Errorf("the remains reach %v, and what they outrank is said to be %v", remains.Last, remains.Superseded)
	}
}

func TestWhatARebuildLosesIsShownAndOutlivesTheSweep(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(5, 3)
	kept, cutOff := l.Latest.Chunks[2].Last, l.Latest.Chunks[4]
	l.Replace(objname.Chunk(l.Latest.Chunks[3]), nil)
	damaged := l.Contents(objname.Head)[1:]
	l.Replace(objname.Head, damaged)
	over, _ := l.Reader().CurrentHead(l.Ctx)
	if lost := Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, over)).Lost; lost.Object != objname.Chunk(cutOff) || lost.At != cutOff.Last {
		t.Errorf("what is lost is said to be %v", lost)
	}
	l.WantRebuilt(head.Damaged, kept.Index)

	l.Latest = Must(l.Reader().CurrentHead(l.Ctx))
	l.States, l.Records = l.States[:kept.Index+1], l.Records[:kept.Index]
	state, _, _ := l.Reader().Restore(l.Ctx, nil)
	l.States, l.Records = append(l.States, state), append(l.Records, entry.Record{})
	l.TakeOver()
	l.Run(5, 3)
	if saved := l.Names(objname.LogsPrefix); l.Contents(objname.Chunk(cutOff)) == nil || len(saved) != 1 || !slices.Equal(l.Contents(saved[0]), damaged) {
		t.Errorf("the chunk beyond the gap or the damaged head is gone from %v", l.Names(""))
	}
}

func TestALostHeadIsRebuiltWithTheSpill(t *testing.T) {
	l, _ := NewSpillingLeader(t)
	all, spilled := slices.Clone(l.Records), l.Archive.Spilled()
	l.Records = l.Records[:spilled.Chunks[1].After.Index+2] // so that the tip is inside a spilled chunk
	l.Flush()
	l.Records = all
	l.Write()
	l.SaveLog(spilled.Tip.Index, nil)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.State().Position().Index)
}
