package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// savedLog returns what a node saves whose log starts after base.
func (l *leader) savedLog(node string, base entry.Index, chunks []head.Chunk) (log head.SavedLog, entries []*entry.Entry) {
	for _, r := range l.records[base:] {
		entries = append(entries, r.Entry)
	}
	return head.SavedLog{Node: node, Seen: l.head.Mark(), Base: l.states[base].Position(), Last: l.State().Position(), Chunks: chunks}, entries
}

func (l *leader) save(log head.SavedLog, entries []*entry.Entry) {
	if err := l.archive.SaveLog(l.ctx, log, entries); err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) saveLog(base entry.Index, chunks []head.Chunk) {
	l.save(l.savedLog("a", base, chunks))
}

// putRecord does what a node does as it begins to lead.
func (l *leader) putRecord() {
	if err := l.archive.PutNode(l.ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.head.Mark()}); err != nil {
		l.t.Fatal(err)
	}
}

// wantRebuilt rebuilds the head, and requires that it keeps the history through index.
func (l *leader) wantRebuilt(loss head.Loss, index entry.Index) {
	l.t.Helper()
	a := l.reader()
	found, err := a.CheckedHead(l.ctx)
	if !errors.Is(err, loss) {
		l.t.Fatalf("got %v, want %v", err, loss)
	}
	remains, err := a.FindSurvivors(l.ctx, l.head.Cluster, found)
	if err != nil {
		l.t.Fatal(err)
	}
	want := l.states[index]
	if remains.Last != want.Position() {
		l.t.Fatalf("the remains reach %v, not %v", remains.Last, want.Position())
	}
	before := l.names("")
	h := must(a.Rebuild(l.ctx, remains, l.head.Head))
	if _, err := a.CheckedHead(l.ctx, l.head.Mark()); err != nil || h.Counter <= l.head.Counter || h.Tip.Revision < l.State().Revision()+1e9 {
		l.t.Fatalf("the new head is %+v: %v", h, err)
	}
	state, _, err := l.reader().Restore(l.ctx, nil)
	if err != nil || state.Bytes() != want.Bytes() || state.Keys() != want.Keys() {
		l.t.Fatalf("restoring from the new head: %v", err)
	}
	if gone := slices.DeleteFunc(before, func(name string) bool { return l.contents(name) != nil }); len(gone) > 0 {
		l.t.Fatalf("the recovery deleted %v", gone)
	}
	l.wantSound()
}

func TestALostHeadIsRebuiltWithAllThatSurvives(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		l := newLeader(t, small, Policy{
			Retention: time.Duration(draw("retention", 0, 3)) * time.Second, DeleteGrace: time.Duration(draw("grace", 0, 5)) * time.Second,
			SnapshotChunks: draw("snapshot chunks", 2, 7, 0), IndexChunks: draw("fold", 1, 3, 0),
		})
		l.run(1, 3)
		old, saves, unproven := l.contents(headName), draw("saves", 0, 1) == 1, false
		for range 3 {
			l.inline = saves && draw("inline", 0, 1) == 1
			if draw("takeover", 0, 1) == 1 {
				// The deposed leader has uploaded more than its successor will ever write.
				state, records := l.states[l.head.Tip.Index], make([]entry.Record, 200)
				for i := range records {
					state, records[i] = state.Apply(entry.Next(state.Position(), l.head.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
				}
				must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.head.Tip, records))
				l.takeOver()
				if draw("record", 0, 1) == 1 {
					l.putRecord()
					unproven = false
				} else if l.inline {
					unproven = true // so far only the saved log shows that this epoch was won here
				}
			}
			l.run(draw("seconds", 1, 7, 20), draw("writes", 1, 4))
		}
		last := l.head.Tip.Index
		for range 5 {
			l.write()
		}
		losses := []head.Loss{head.Missing, head.Damaged}
		if saves {
			l.saveLog(l.head.Tip.Index, l.head.Chunks)
			last, losses = l.State().Position().Index, append(losses, head.RolledBack)
		}
		loss := rapid.SampledFrom(losses).Draw(r, "loss")
		l.replace(headName, map[head.Loss][]byte{head.Damaged: old[1:], head.RolledBack: old}[loss])
		if unproven {
			found, _ := l.reader().CurrentHead(l.ctx)
			if _, err := l.reader().FindSurvivors(l.ctx, l.head.Cluster, found); errors.Is(err, ErrBranched) {
				l.putRecord()
			}
		}
		l.wantRebuilt(loss, last)
	})
}

// The command advises starting the nodes, and an operator may do so while its question is on the screen.
func TestARebuildRefusesIfTheBucketHasGainedHistorySinceItsPlan(t *testing.T) {
	for name, gain := range map[string]func(l *leader, lost []byte){
		"a node saves its log": func(l *leader, _ []byte) {
			l.append(entry.Body{})
			l.saveLog(l.head.Tip.Index, nil)
		},
		"the head is put back, used and lost again": func(l *leader, lost []byte) {
			l.replace(headName, lost)
			l.run(1, 3)
			l.replace(headName, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, small, Policy{})
			l.run(2, 3)
			lost := l.contents(headName)
			l.replace(headName, nil)
			remains := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}))
			gain(l, lost)
			before := l.names("")
			if _, err := l.reader().Rebuild(l.ctx, remains, l.head.Head); err == nil || !slices.Equal(l.names(""), before) {
				t.Fatalf("got %v, and the bucket has %v", err, l.names(""))
			}
			l.wantRebuilt(head.Missing, l.State().Position().Index)
		})
	}
}

func TestARebuiltHeadKeepsTheRestorablePast(t *testing.T) {
	l := busy(t)
	l.flush()
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
	revision := l.head.Floor.Revision + 1
	if state, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Revision: revision}); err != nil || state.Revision() != revision {
		t.Fatal(err)
	}
}

func TestARebuildPassesOverASnapshotThatLacksItsLastPart(t *testing.T) {
	l := busy(t)
	l.flush()
	newest := l.head.Snapshots[len(l.head.Snapshots)-1]
	l.replace(partName(newest, newest.Parts-1), nil)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
}

func TestARebuildPassesOverASnapshotThatLacksItsLastPartAndItsCountOfParts(t *testing.T) {
	l := busy(t)
	l.flush()
	newest := l.head.Snapshots[len(l.head.Snapshots)-1]
	l.replace(partName(newest, newest.Parts-1), nil)
	name := metaName(newest)
	sections := must(splitSections(name, 0, l.contents(name)))
	l.replace(name, appendSection(nil, name, must(sections[0].unpack(nil))))
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
}

func TestARebuildPassesOverARecoveryThatLostToALeader(t *testing.T) {
	l, tail := stranded(t)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && name == headName {
			l.putHead()
		}
		return nil
	})
	if _, err := l.reader().Recover(l.ctx, l.head, tail); !errors.Is(err, ErrHeadMoved) {
		t.Fatal(err)
	}
	l.bucket.intercept(nil)
	l.run(3, 10)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
}

func TestTheIndexOfAnInterruptedRebuildShowsNoRollback(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(4, 3)
	newest := l.contents(headName)
	for range 3 {
		l.write()
	}
	must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.head.Tip, l.records[l.head.Tip.Index:]))
	l.replace(headName, nil)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && name == headName {
			return errFlaky
		}
		return nil
	})
	a := l.reader()
	if _, err := a.Rebuild(l.ctx, must(a.FindSurvivors(l.ctx, l.head.Cluster, head.Version{})), l.head.Head); err == nil {
		t.Fatal("the rebuild was not interrupted")
	}
	l.bucket.intercept(nil)
	l.replace(headName, newest)
	if _, err := l.reader().CheckedHead(l.ctx); err != nil {
		t.Error(err)
	}
}

func TestAnIndexAloneShowsThatTheHeadWasRolledBack(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 3})
	l.run(4, 3)
	old := l.contents(headName)
	l.run(6, 3)
	l.replace(headName, old)
	l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
}

func TestNoClusterIsMadeOverOneThatLostItsHead(t *testing.T) {
	l := busy(t)
	l.replace(headName, nil)
	if err := l.reader().CheckNoCluster(l.ctx); !errors.Is(err, ErrClusterExists) {
		t.Errorf("with data objects: %v", err)
	}
	a := New(memory.New(time.Now), Options{})
	for _, left := range []bool{false, true} {
		if err := a.PutNode(l.ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.head.Mark(), Left: left}); err != nil {
			t.Fatal(err)
		}
		if err := a.CheckNoCluster(l.ctx); errors.Is(err, ErrClusterExists) == left {
			t.Errorf("with only the record of a node that has left (%t): %v", left, err)
		}
	}
}

func TestARebuildMakesNoClusterOfAnInterruptedImport(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.replace(headName, nil)
	l.bucket.intercept(func(_, name string) error {
		if strings.HasSuffix(name, metaSuffix) {
			return errFlaky
		}
		return nil
	})
	seed := store.Seed{Revision: 2, Keys: []*entry.KeyValue{{Key: key(1), CreateRevision: 2, ModRevision: 2, Version: 1}}}
	if _, err := l.reader().Import(l.ctx, l.head.Head, must(seed.State())); err == nil || len(l.names("")) == 0 {
		t.Fatalf("the import ended with %v, and left %v", err, l.names(""))
	}
	l.bucket.intercept(nil)
	if remains, err := l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}); err == nil {
		t.Errorf("a rebuild would keep %d keys", remains.state.Keys())
	}
}

func TestAnotherClustersObjectsAreNeverDeletedAndOurOwnAre(t *testing.T) {
	other := newLeaderOf(t, 8, small, Policy{SnapshotChunks: 4, IndexChunks: 3})
	other.random, other.skew = rand.New(rand.NewPCG(3, 4)), time.Hour
	other.append(entry.Body{})
	other.run(20, 3)
	foreign := slices.DeleteFunc(other.names(""), func(name string) bool { return name == headName })

	for _, copiedAt := range []int{0, 12} { // with the floor before them, and past them
		l := newLeader(t, small, Policy{Retention: 5 * time.Second, DeleteGrace: 3 * time.Second, SnapshotChunks: 4, IndexChunks: 3})
		for round := range 16 {
			if round == copiedAt {
				for _, name := range foreign {
					l.replace(name, other.contents(name))
				}
			}
			l.run(7, 3)
			l.takeOver() // with garbage that the next keeper has never seen named
		}
		l.run(30, 0)
		named := must(l.archive.liveObjects(l.ctx, l.head.Manifest))
		left := slices.DeleteFunc(l.names(""), func(name string) bool { _, live := named[name]; return live || name == headName })
		if !slices.Equal(left, foreign) {
			t.Errorf("beside its own, the bucket holds\n%s\nand not\n%s", strings.Join(left, "\n"), strings.Join(foreign, "\n"))
		}
	}
}

func FuzzSavedLog(f *testing.F) {
	e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	f.Add(codec.AppendBytes(nil, e.Bytes()))
	f.Fuzz(func(_ *testing.T, raw []byte) {
		_, _ = decodeSavedLog(head.SavedLog{Base: entry.Origin, Last: e.Position}, must(splitSections("name", 0, appendSection(nil, "name", raw))))
	})
}

func TestRecoveryFromAnOlderHeadKeepsTheChunksThatFollowIt(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(2, 3)
	older, data := l.head, l.contents(headName)
	l.run(2, 3)
	l.takeOver()
	l.run(2, 3)
	l.replace(headName, data)
	a := l.reader()
	older.ETag = must(a.ReadHead(l.ctx)).ETag
	h := must(a.Recover(l.ctx, older, must(a.UploadedTail(l.ctx, &older.Head))))
	if err := l.head.Mark().Check(&h); err != nil || h.Tip.Index != l.head.Tip.Index+1 {
		t.Fatalf("recovered to %v, after %v: %v", h.Tip, l.head.Tip, err)
	}
	l.wantSound()
}

// foreignCluster returns one that has gone further than l, by epoch and perhaps by index.
func foreignCluster(t *testing.T, p Policy, seconds int) *leader {
	other := newLeaderOf(t, 8, small, p)
	other.random, other.skew = rand.New(rand.NewPCG(3, 4)), time.Hour
	for range 3 {
		other.takeOver()
	}
	other.run(seconds, 3)
	return other
}

func (l *leader) copyObjectsOf(other *leader) {
	for _, name := range other.names("") {
		if name != headName {
			l.replace(name, other.contents(name))
		}
	}
}

func TestARebuildKeepsOurHistoryAndNotAnotherClustersBesideIt(t *testing.T) {
	for _, foreignSeconds := range []int{2, 30} {
		for _, saves := range []bool{false, true} {
			l := newLeader(t, small, Policy{})
			l.run(6, 3)
			l.putRecord()
			l.run(3, 3)
			if saves {
				l.append(entry.Body{})
				l.saveLog(l.head.Tip.Index, nil)
			}
			l.copyObjectsOf(foreignCluster(t, Policy{SnapshotChunks: 4}, foreignSeconds))
			l.replace(headName, nil)
			l.wantRebuilt(head.Missing, l.State().Position().Index)
		}
	}
}

func TestARebuildKeepsARecoveryThatGaveUpWhatANodeRemembers(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(2, 3)
	kept := l.head.Tip.Index
	l.run(1, 3)
	l.putRecord()
	l.replace(ChunkName(l.head.Chunks[len(l.head.Chunks)-1]), nil)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, kept)

	recovered := must(l.reader().CurrentHead(l.ctx))
	l.replace(headName, nil)
	// Until a node has gone on from it, it is made again: with the same entries, the same warning, and a later jump.
	again := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}))
	if again.Last.Index != kept || again.Lost.Object == "" || again.highest < recovered.Tip.Revision || again.epoch < recovered.Epoch {
		t.Errorf("the remains reach %v, lack %v, and know of revision %d in epoch %d", again.Last, again.Lost, again.highest, again.epoch)
	}
	if err := l.reader().PutNode(l.ctx, head.Node{Member: head.Member{Name: "later", Incarnation: 1}, Seen: recovered.Mark()}); err != nil {
		t.Fatal(err)
	}
	if remains := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{})); remains.Last != recovered.Tip {
		t.Errorf("the remains reach %v, not %v", remains.Last, recovered.Tip)
	}
}

// copyBucket returns a leader that has taken over on a copy of l's bucket.
func (l *leader) copyBucket() *leader {
	other := newLeader(l.t, l.opts, l.policy)
	other.head.Head, other.states, other.records = l.head.Head, slices.Clone(l.states[:l.head.Tip.Index+1]), slices.Clone(l.records[:l.head.Tip.Index])
	other.head.Holder, other.now, other.random = head.Member{Name: "x"}, l.now, rand.New(rand.NewPCG(5, 6))
	other.copyObjectsOf(l)
	other.takeOver()
	return other
}

func TestADiskThatRanOnACopyShowsNoRollback(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(2, 3)
	onCopy := l.copyBucket()
	onCopy.run(9, 3)
	// A power cut can take the disk's note of the head, and its log names no holder.
	logAlone := head.Mark{Cluster: l.head.Cluster, Epoch: onCopy.head.Epoch, Tip: onCopy.head.Tip}
	for range 3 { // with the head's epoch below the disk's, the same, and above
		for _, k := range []head.Mark{onCopy.head.Mark(), logAlone} {
			if _, err := l.reader().CheckedHead(l.ctx, k); !errors.Is(err, ErrWrongBucket) || head.IsLoss(err) {
				t.Errorf("in epoch %d, with the mark %+v: %v", l.head.Epoch, k, err)
			}
		}
		l.takeOver()
	}
}

func TestACopyThatHasRunAheadOfADiskIsNotItsBucket(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 3})
	l.run(2, 3)
	before, onCopy := l.head.Mark(), l.copyBucket()
	l.run(2, 3)
	onCopy.run(9, 5)
	logAlone := head.Mark{Cluster: l.head.Cluster, Epoch: l.head.Epoch, Tip: l.states[l.head.Tip.Index-1].Position()}
	for k, want := range map[head.Mark]error{before: nil, {}: nil, l.head.Mark(): ErrWrongBucket, logAlone: ErrWrongBucket} {
		v := must(onCopy.reader().CheckedHead(l.ctx, k))
		if err := onCopy.reader().CheckLineage(l.ctx, &v.Head, k); !errors.Is(err, want) {
			t.Errorf("with the mark %+v: got %v, want %v", k, err, want)
		}
	}
	l.takeOver()
	l.run(9, 3)
	if err := l.reader().CheckLineage(l.ctx, &l.head.Head, before, logAlone); err != nil {
		t.Errorf("on its own bucket: %v", err)
	}
}

func TestARebuildDoesNotChooseBetweenTheBucketsBranchAndACopys(t *testing.T) {
	for name, mix := range map[string]func(l, onCopy *leader, fork entry.Index){
		"a saved log against chunks": func(l, onCopy *leader, fork entry.Index) {
			l.run(3, 3)
			l.save(onCopy.savedLog("x", fork, nil))
		},
		"a saved log against a saved log": func(l, onCopy *leader, fork entry.Index) {
			l.append(entry.Body{})
			l.saveLog(fork, nil)
			l.save(onCopy.savedLog("x", fork, nil))
		},
		"a saved log against that of an heir on the copy": func(l, onCopy *leader, fork entry.Index) {
			l.append(entry.Body{})
			l.saveLog(fork, nil)
			l.putRecord()
			onCopy.head.MakeAward()
			seen := onCopy.head.Mark()
			onCopy.takeOver()
			onCopy.write()
			log, entries := onCopy.savedLog("x", fork, nil)
			log.Seen = seen
			l.save(log, entries)
		},
		"chunks against a record": func(l, onCopy *leader, _ entry.Index) {
			l.run(1, 3)
			l.putRecord()
			l.copyObjectsOf(onCopy)
		},
		"chunks against an index": func(l, onCopy *leader, _ entry.Index) {
			l.run(9, 3)
			l.copyObjectsOf(onCopy)
		},
		"two holders of one epoch": func(l, onCopy *leader, _ entry.Index) {
			l.takeOver()
			l.run(1, 3)
			l.copyObjectsOf(onCopy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, small, Policy{IndexChunks: 5})
			l.run(2, 3)
			onCopy := l.copyBucket()
			onCopy.run(2, 3)
			mix(l, onCopy, l.head.Tip.Index)
			l.replace(headName, nil)
			_, err := l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{})
			if !errors.Is(err, ErrBranched) || strings.Count(err.Error(), "/0000000000000007/") != 2 {
				t.Errorf("got %v, which should name an object of each branch", err)
			}
		})
	}
}

// A rival bids on a head that was put back, and halts once it has read the old leader's record.
func TestARebuildPassesOverABranchThatHasOnlyItsOpeningEntry(t *testing.T) {
	for name, story := range map[string]struct {
		rival   func(*leader)
		refused bool
	}{
		"in its log":         {rival: func(*leader) {}},
		"in a chunk too":     {rival: (*leader).flush},
		"and then a write":   {rival: (*leader).write, refused: true},
		"which a head names": {rival: func(l *leader) { l.flush(); l.putRecord() }, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, small, Policy{})
			l.run(2, 3)
			older, rival := l.head.Mark(), l.copyBucket()
			l.run(2, 3)
			l.saveLog(older.Tip.Index, nil)
			story.rival(rival)
			log, entries := rival.savedLog("x", older.Tip.Index, nil)
			if !story.refused {
				log.Seen.Tip = older.Tip
			}
			l.save(log, entries)
			l.copyObjectsOf(rival)
			l.replace(headName, nil)
			if !story.refused {
				l.wantRebuilt(head.Missing, l.head.Tip.Index)
			} else if _, err := l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}); !errors.Is(err, ErrBranched) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// The head that was lost had changed only the voters, and they confirmed writes that the rival never saw.
func TestAnEpochThatWasWonOnAHeadThatWasPutBackOutranksNothing(t *testing.T) {
	for _, loss := range []head.Loss{head.RolledBack, head.Missing} {
		l := newLeader(t, small, Policy{})
		l.run(2, 3)
		rival := l.copyBucket()
		l.putHead()
		l.do(store.Put(&pb.PutRequest{Key: key(1)}))
		l.saveLog(l.head.Tip.Index, nil)
		l.save(rival.savedLog("x", l.head.Tip.Index, nil))
		l.replace(headName, rival.contents(headName))
		if loss == head.Missing {
			l.replace(headName, nil)
		}
		l.wantRebuilt(loss, l.State().Position().Index)
	}
}

func TestARecordIsReplacedOnlyByOneThatHasGoneOnFromItOrFromARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*head.Head)
		replaced bool
	}{
		"a takeover":                  {func(h *head.Head) { h.Counter++ }, true},
		"a lossy recovery":            {func(h *head.Head) { h.Counter, h.Recovered, h.Tip = h.Counter+1, h.Epoch, entry.Origin }, true},
		"two bids on an older head":   {func(h *head.Head) {}, false},
		"bids on one that lacks more": {func(h *head.Head) { h.Counter, h.Tip = h.Counter+1, entry.Origin }, false},
	} {
		l := newLeader(t, small, Policy{})
		l.run(2, 3)
		namesake := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.head.Mark()}
		if err := l.archive.PutNode(l.ctx, namesake); err != nil {
			t.Fatal(err)
		}
		l.head.Epoch++
		if c.change(&l.head.Head); l.head.Tip == entry.Origin {
			l.head.Chunks, l.head.Index = nil, head.Index{}
		}
		l.replace(headName, l.head.Encode())
		own, a := head.Node{Member: head.Member{Name: "a", Incarnation: 2}, Seen: l.head.Mark()}, l.reader()
		_ = a.ReplaceNode(own)(l.ctx) // which learns of the other
		if err := a.ReplaceNode(own)(l.ctx); (err == nil) != c.replaced {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

// Nothing tells the copy's leader from a successor here, so the operator must be told.
func TestABranchThatALaterEpochOutranksIsShown(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(2, 3)
	onCopy := l.copyBucket()
	onCopy.run(2, 3)
	l.run(1, 3)
	l.copyObjectsOf(onCopy)
	l.replace(headName, nil)
	remains := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}))
	if remains.Last != onCopy.head.Tip || remains.Superseded.At != l.head.Tip {
		t.Errorf("the remains reach %v, and what they outrank is said to be %v", remains.Last, remains.Superseded)
	}
}

func TestWhatARebuildLosesIsShownAndOutlivesTheSweep(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(5, 3)
	kept, cutOff := l.head.Chunks[2].Last, l.head.Chunks[4]
	l.replace(ChunkName(l.head.Chunks[3]), nil)
	damaged := l.contents(headName)[1:]
	l.replace(headName, damaged)
	over, _ := l.reader().CurrentHead(l.ctx)
	if lost := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, over)).Lost; lost.Object != ChunkName(cutOff) || lost.At != cutOff.Last {
		t.Errorf("what is lost is said to be %v", lost)
	}
	l.wantRebuilt(head.Damaged, kept.Index)

	l.head = must(l.reader().CurrentHead(l.ctx))
	l.states, l.records = l.states[:kept.Index+1], l.records[:kept.Index]
	state, _, _ := l.reader().Restore(l.ctx, nil)
	l.states, l.records = append(l.states, state), append(l.records, entry.Record{})
	l.takeOver()
	l.run(5, 3)
	if saved := l.names(logsPrefix); l.contents(ChunkName(cutOff)) == nil || len(saved) != 1 || !slices.Equal(l.contents(saved[0]), damaged) {
		t.Errorf("the chunk beyond the gap or the damaged head is gone from %v", l.names(""))
	}
}

func TestAPrefixOfUnknownNamesWithoutAHeadIsNotVacant(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.replace(headName, nil)
	l.replace("chunks/", []byte("a folder"))
	if err := l.reader().CheckNoCluster(l.ctx); err != nil {
		t.Fatal(err)
	}
	l.replace("chunks/0000000000000001-0000000000000002.9f2c41d07ab35e88.e1", []byte("x"))
	if err := l.reader().CheckNoCluster(l.ctx); !errors.Is(err, codec.ErrUnknownVersion) {
		t.Fatal(err)
	}
}
