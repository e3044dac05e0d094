package archive_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestAnIndexAloneShowsThatTheHeadWasRolledBack(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 3})
	l.Run(4, 3)
	old := l.Contents(objname.Head)
	l.Run(6, 3)
	l.Replace(objname.Head, old)
	l.WantRebuilt(head.RolledBack, l.Latest.Tip.Index)
}

func TestAnotherClustersObjectsAreNeverDeletedAndOurOwnAre(t *testing.T) {
	other := NewLeaderOf(t, 8, Small, Policy{SnapshotChunks: 4, IndexChunks: 3})
	other.Random, other.Skew = rand.New(rand.NewPCG(3, 4)), time.Hour
	other.Append(entry.Body{})
	other.Run(20, 3)
	foreign := slices.DeleteFunc(other.Names(""), func(name string) bool { return name == objname.Head })

	for _, copiedAt := range []int{0, 12} { // with the floor before them, and past them
		l := NewLeader(t, Small, Policy{Retention: 5 * time.Second, DeleteGrace: 3 * time.Second, SnapshotChunks: 4, IndexChunks: 3})
		for round := range 16 {
			if round == copiedAt {
				for _, name := range foreign {
					l.Replace(name, other.Contents(name))
				}
			}
			l.Run(7, 3)
			l.TakeOver() // with garbage that the next keeper has never seen named
		}
		l.Run(30, 0)
		named := Must(l.Archive.LiveObjects(l.Ctx, l.Latest.Manifest))
		left := slices.DeleteFunc(l.Names(""), func(name string) bool { _, live := named[name]; return live || name == objname.Head })
		if !slices.Equal(left, foreign) {
			t.Errorf("beside its own, the bucket holds\n%s\nand not\n%s", strings.Join(left, "\n"), strings.Join(foreign, "\n"))
		}
	}
}

func TestADiskThatRanOnACopyShowsNoRollback(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(2, 3)
	onCopy := l.CopyBucket()
	onCopy.Run(9, 3)
	// A power cut can take the disk's note of the head, and its log names no holder.
	logAlone := head.Mark{Cluster: l.Latest.Cluster, Epoch: onCopy.Latest.Epoch, Tip: onCopy.Latest.Tip}
	for range 3 { // with the head's epoch below the disk's, the same, and above
		for _, k := range []head.Mark{onCopy.Latest.Mark(), logAlone} {
			if _, err := l.Reader().CheckedHead(l.Ctx, k); !errors.Is(err, ErrWrongBucket) || head.IsLoss(err) {
				t.Errorf("in epoch %d, with the mark %+v: %v", l.Latest.Epoch, k, err)
			}
		}
		l.TakeOver()
	}
}

func TestACopyThatHasRunAheadOfADiskIsNotItsBucket(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 3})
	l.Run(2, 3)
	before, onCopy := l.Latest.Mark(), l.CopyBucket()
	l.Run(2, 3)
	onCopy.Run(9, 5)
	logAlone := head.Mark{Cluster: l.Latest.Cluster, Epoch: l.Latest.Epoch, Tip: l.States[l.Latest.Tip.Index-1].Position()}
	for k, want := range map[head.Mark]error{before: nil, {}: nil, l.Latest.Mark(): ErrWrongBucket, logAlone: ErrWrongBucket} {
		v := Must(onCopy.Reader().CheckedHead(l.Ctx, k))
		if err := onCopy.Reader().CheckLineage(l.Ctx, &v.Head, k); !errors.Is(err, want) {
			t.Errorf("with the mark %+v: got %v, want %v", k, err, want)
		}
	}
	l.TakeOver()
	l.Run(9, 3)
	if err := l.Reader().CheckLineage(l.Ctx, &l.Latest.Head, before, logAlone); err != nil {
		t.Errorf("on its own bucket: %v", err)
	}
}

func TestAPrefixOfUnknownNamesWithoutAHeadIsNotVacant(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Replace(objname.Head, nil)
	l.Replace("chunks/", []byte("a folder"))
	if err := bootstrap.CheckNoCluster(l.Ctx, l.Reader()); err != nil {
		t.Fatal(err)
	}
	l.Replace("chunks/0000000000000001-0000000000000002.9f2c41d07ab35e88.e1", []byte("x"))
	if err := bootstrap.CheckNoCluster(l.Ctx, l.Reader()); !errors.Is(err, codec.ErrUnknownVersion) {
		t.Fatal(err)
	}
}

func TestARebuildPassesOverASnapshotThatLacksItsLastPartAndItsCountOfParts(t *testing.T) {
	l := Busy(t)
	l.Flush()
	newest := l.Latest.Snapshots[len(l.Latest.Snapshots)-1]
	l.Replace(objname.Part(newest, newest.Parts-1), nil)
	name := objname.Meta(newest)
	sections := Must(SplitSections(nil, name, 0, l.Contents(name)))
	l.Replace(name, AppendSection(nil, nil, name, Must(sections[0].Unpack(nil))))
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
}
