package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/bucket/memory"
	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// saveLog does what a node does whose log starts after base.
func (l *leader) saveLog(base entry.Index, chunks []head.Chunk) {
	var entries []*entry.Entry
	for _, r := range l.records[base:] {
		entries = append(entries, r.Entry)
	}
	log := head.SavedLog{Node: "a", Seen: l.head.Mark(), Base: l.states[base].Position(), Last: l.State().Position(), Chunks: chunks}
	if err := l.archive.SaveLog(l.ctx, log, entries); err != nil {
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
	remains, err := a.FindRemains(l.ctx, found)
	if err != nil {
		l.t.Fatal(err)
	}
	want := l.states[index]
	if remains.Last != want.Position() {
		l.t.Fatalf("the remains reach %v, not %v", remains.Last, want.Position())
	}
	h := must(a.Rebuild(l.ctx, remains, l.head.Head))
	if _, err := a.CheckedHead(l.ctx, l.head.Mark()); err != nil || h.Counter <= l.head.Counter || h.Tip.Revision < l.State().Revision()+1e9 {
		l.t.Fatalf("the new head is %+v: %v", h, err)
	}
	state, _, err := l.reader().Restore(l.ctx, nil)
	if err != nil || state.Bytes() != want.Bytes() || state.Keys() != want.Keys() || len(l.names(logsPrefix)) > 0 {
		l.t.Fatalf("restoring from the new head: %v; saved logs: %v", err, l.names(logsPrefix))
	}
	l.wantSound()
}

func TestALostHeadIsRebuiltWithAllThatSurvives(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		l := newLeader(t, small, Policy{
			Retention: time.Duration(draw("retention", 0, 3)) * time.Second, DeleteGrace: time.Duration(draw("grace", 0, 5)) * time.Second,
			SnapshotChunks: draw("snapshot chunks", 2, 7, 0), FoldChunks: draw("fold", 1, 3, 0),
		})
		l.run(1, 3)
		old, saves := l.contents(headName), draw("saves", 0, 1) == 1
		for range 3 {
			l.inline = saves && draw("inline", 0, 1) == 1
			if draw("takeover", 0, 1) == 1 {
				// The deposed leader has uploaded more than its successor will ever write.
				state, records := l.states[l.head.Tip.Index], make([]entry.Record, 200)
				for i := range records {
					state, records[i] = state.Apply(entry.Next(state.Position(), l.head.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
				}
				must(l.archive.PutChunk(l.ctx, l.head.Epoch, l.head.Tip, records))
				l.takeOver()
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
		l.wantRebuilt(loss, last)
	})
}

func TestARebuiltHeadKeepsTheRestorablePast(t *testing.T) {
	l := busy(t)
	l.flush()
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
	revision := l.head.Floor.Revision + 1
	if state, _, err := l.reader().RestoreAt(l.ctx, Moment{Revision: revision}); err != nil || state.Revision() != revision {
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

func TestAnIndexAloneShowsThatTheHeadWasRolledBack(t *testing.T) {
	l := newLeader(t, small, Policy{FoldChunks: 3})
	l.run(4, 3)
	old := l.contents(headName)
	l.run(6, 3)
	l.replace(headName, old)
	l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
}

func TestNoClusterIsMadeOverOneThatLostItsHead(t *testing.T) {
	l := busy(t)
	l.replace(headName, nil)
	if err := l.reader().CheckVacant(l.ctx); !errors.Is(err, ErrOccupied) {
		t.Errorf("with data objects: %v", err)
	}
	a := New(memory.New(time.Now), Options{})
	for _, left := range []bool{false, true} {
		if err := a.PutNode(l.ctx, head.Node{Member: head.Member{Name: "a"}, Left: left}); err != nil {
			t.Fatal(err)
		}
		if err := a.CheckVacant(l.ctx); errors.Is(err, ErrOccupied) == left {
			t.Errorf("with only the record of a node that has left (%t): %v", left, err)
		}
	}
}

func TestAnotherClustersObjectsAreNeverDeletedAndOurOwnAre(t *testing.T) {
	other := newLeader(t, small, Policy{SnapshotChunks: 4, FoldChunks: 3})
	other.random, other.skew = rand.New(rand.NewPCG(3, 4)), time.Hour
	other.append(entry.Body{})
	other.run(20, 3)
	foreign := slices.DeleteFunc(other.names(""), func(name string) bool { return name == headName })

	for _, copiedAt := range []int{0, 12} { // with the floor before them, and past them
		l := newLeader(t, small, Policy{Retention: 5 * time.Second, DeleteGrace: 3 * time.Second, SnapshotChunks: 4, FoldChunks: 3})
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
		named := must(l.archive.named(l.ctx, l.head.Manifest))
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
	h := must(a.Recover(l.ctx, older, must(a.UploadedTail(l.ctx, older.Tip))))
	if err := l.head.Mark().Check(&h); err != nil || h.Tip.Index != l.head.Tip.Index+1 {
		t.Fatalf("recovered to %v, after %v: %v", h.Tip, l.head.Tip, err)
	}
	l.wantSound()
}

// foreignCluster returns one that has gone further than l, by epoch and perhaps by index.
func foreignCluster(t *testing.T, p Policy, seconds int) *leader {
	other := newLeader(t, small, p)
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
			if err := l.archive.PutNode(l.ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.head.Mark()}); err != nil {
				t.Fatal(err)
			}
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
	if err := l.archive.PutNode(l.ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.head.Mark()}); err != nil {
		t.Fatal(err)
	}
	l.replace(ChunkName(l.head.Chunks[len(l.head.Chunks)-1]), nil)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, kept)

	recovered := must(l.reader().CurrentHead(l.ctx))
	l.replace(headName, nil)
	if remains := must(l.reader().FindRemains(l.ctx, head.Version{})); remains.Last != recovered.Tip {
		t.Errorf("the remains reach %v, not %v", remains.Last, recovered.Tip)
	}
}

// Once another cluster has dropped its early history, nothing contradicts ours.
func TestARebuildSaysSoAndKeepsTheLogsIfNoneOfThemLeadsToTheRemains(t *testing.T) {
	for _, foreign := range []bool{false, true} {
		l := newLeader(t, small, Policy{})
		l.run(2, 3)
		l.saveLog(l.head.Tip.Index, nil)
		l.run(2, 3)
		if foreign {
			l.copyObjectsOf(foreignCluster(t, Policy{Retention: time.Second, SnapshotChunks: 4}, 40))
		}
		l.replace(headName, nil)
		remains := must(l.reader().FindRemains(l.ctx, head.Version{}))
		must(l.reader().Rebuild(l.ctx, remains, l.head.Head))
		if left := l.names(logsPrefix); remains.Unconfirmed != foreign || len(left) > 0 != foreign {
			t.Errorf("with foreign objects (%t): unconfirmed is %t, and the saved logs are %v", foreign, remains.Unconfirmed, left)
		}
	}
}
