package archive_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

const quietStep = 10 * time.Minute

// passQuietly lets time go by, with a small write every so often unless that is 0.
func passQuietly(l *Leader, d, writeEvery time.Duration) {
	for passed := quietStep; passed <= d; passed += quietStep {
		if l.Now = l.Now.Add(quietStep); writeEvery != 0 && passed%writeEvery == 0 {
			l.Put("now", 10)
		}
		l.Run(3, 0)
	}
}

func holdersOf(l *Leader, secret []byte) []string {
	return slices.DeleteFunc(l.Names(""), func(name string) bool { return !bytes.Contains(l.Contents(name), secret[100:132]) })
}

// wantErased deletes a value, and requires that it has gone a day after its history, and after the next write.
func wantErased(t *testing.T, livedFor, writeEvery time.Duration) {
	l := NewLeader(t, Options{PartBytes: 600}, Policy{Retention: DefaultRetention, RestorePeriod: DefaultRestorePeriod, DeleteGrace: DefaultDeleteGrace})
	for i := range 6 {
		l.Put(fmt.Sprint("cold", i), 2000) // which would keep a layer alive
	}
	l.Put("secret", 2000)
	secret := l.ValueOf(l.State().Get([]byte("secret")))
	passQuietly(l, livedFor, writeEvery)
	l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("secret")}))
	if passQuietly(l, DefaultRetention-quietStep, writeEvery); len(holdersOf(l, secret)) == 0 {
		t.Fatal("the value has gone before its history")
	}
	if passQuietly(l, layers.AgeMax+writeEvery+time.Hour, writeEvery); len(holdersOf(l, secret)) > 0 {
		t.Errorf("the deleted value is still in %v", holdersOf(l, secret))
	}
	l.WantRestorable(nil)
	l.WantSound()
}

func TestADeletedValueLeavesAQuietClustersBucketWithinADayOfItsHistory(t *testing.T) {
	for _, livedFor := range []time.Duration{quietStep, 23 * time.Hour, 50 * time.Hour} {
		for _, writeEvery := range []time.Duration{quietStep, time.Hour, 7 * time.Hour} {
			t.Run(fmt.Sprint("it lived for ", livedFor, ", with writes every ", writeEvery), func(t *testing.T) {
				t.Parallel()
				wantErased(t, livedFor, writeEvery)
			})
		}
	}
}

func TestADeletedValueLeavesTheBucketThoughNoKeyEverChangesAgain(t *testing.T) {
	known.Bug(t, "unshown-N7", "the deleted value is still in")
	wantErased(t, quietStep, 0)
}

func TestAClusterInWhichNoKeyChangesComesToRest(t *testing.T) {
	l := NewLeader(t, Small, Policy{Retention: DefaultRetention})
	l.Run(3, 4)
	passQuietly(l, 26*time.Hour, 0)
	before := l.Latest.Counter
	if passQuietly(l, 50*time.Hour, 0); l.Latest.Counter != before {
		t.Errorf("it has put %d more heads", l.Latest.Counter-before)
	}
}

func TestAnIdleClusterReplacesTheOlderOfTwoSnapshots(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 4, Retention: time.Second})
	for len(l.Latest.Snapshots) != 2 || l.Latest.Floor.Index == 0 {
		l.Run(1, 4)
	}
	lost := objname.Part(l.Latest.Snapshots[0], 0)
	l.Replace(lost, nil)
	l.Archive.ReportDamage(lost)
	l.Run(10, 0)
	if sound := slices.DeleteFunc(l.Latest.Snapshots, func(s head.Snapshot) bool { return objname.InSnapshot(s, lost) }); !layers.HaveTwoCopies(sound) {
		t.Errorf("the sound snapshots are %+v", sound)
	}
}
