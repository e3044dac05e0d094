package archive_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// quietLeader has a snapshot, an index, and chunks on both sides of that snapshot.
// Its checker has had one round. round lets another go by, and returns the objects that it reported.
func quietLeader(t *testing.T) (l *Leader, round func() []string) {
	l = NewLeader(t, Options{BlockBytes: 300, PartBytes: 600, Parallelism: 1}, Policy{SnapshotChunks: 20})
	l.Run(34, 4)
	var reported []string
	l.Archive.Tune().Damaged = func(object string) { reported = append(reported, object) }
	c := NewChecker(l.Archive)
	round = func() []string {
		l.Now, reported = l.Now.Add(CheckInterval), nil
		if err := c.Step(l.Ctx, l.Latest.Head); err != nil {
			t.Fatal(err)
		}
		return slices.Compact(reported)
	}
	if got := round(); got != nil || len(l.Latest.Snapshots) != 1 {
		t.Fatalf("a sound bucket has the damage %v, and the snapshots %v", got, l.Latest.Snapshots)
	}
	return l, round
}

var essentialObjects = map[string]func(*Leader) string{
	"meta":  func(l *Leader) string { return objname.Meta(l.Latest.Snapshots[0]) },
	"part":  func(l *Leader) string { return objname.Part(l.Latest.Snapshots[0], 1) },
	"chunk": func(l *Leader) string { return objname.Chunk(Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[30]) },
}

var visibleDamages = map[string]func(*Leader, string){
	"deleted":     func(l *Leader, name string) { l.Replace(name, nil) },
	"cut short":   func(l *Leader, name string) { l.Replace(name, l.Contents(name)[:10]) },
	"overwritten": func(l *Leader, name string) { l.FlipByte(name, 10) },
}

// rot changes an object's bytes, and leaves its row of a listing as it was.
func rot(l *Leader, name string) {
	now := l.Now
	l.Now = Must(l.Bucket.Bucket.List(l.Ctx, name))[0].Modified
	l.FlipByte(name, 10)
	l.Now = now
}

func TestAQuietLeaderFindsDamageInOneRoundAndRepairsIt(t *testing.T) {
	for how, damage := range visibleDamages {
		for kind, pick := range essentialObjects {
			t.Run(kind+" "+how, func(t *testing.T) {
				l, round := quietLeader(t)
				name := pick(l)
				damage(l, name)
				if got := round(); !slices.Equal(got, []string{name}) || l.Archive.Lacks(l.Latest.Manifest) == nil {
					t.Fatalf("it reports %v", got)
				}
				if l.Run(1, 0); l.Archive.Lacks(l.Latest.Manifest) != nil {
					t.Fatal("it has not been repaired")
				}
				if err := l.Reader().CheckNow(l.Ctx, time.Minute); err != nil {
					t.Fatal(err)
				}
				l.WantRestorable(nil)
			})
		}
		t.Run("index "+how, func(t *testing.T) {
			l, round := quietLeader(t)
			damage(l, objname.Index(l.Latest.Index))
			round()
			l.Run(1, 0)
			l.WantSound()
		})
	}
}

func TestRotIsFoundByTheSlowReadAndAtAStop(t *testing.T) {
	for kind, pick := range essentialObjects {
		t.Run(kind, func(t *testing.T) {
			l, round := quietLeader(t)
			rot(l, pick(l))
			if err := l.Reader().CheckNow(l.Ctx, time.Minute); !IsDamage(err) {
				t.Error("a node that stops finds", err)
			}
			if got := slices.Concat(round(), round(), round(), round()); !slices.Contains(got, pick(l)) {
				t.Error("four rounds report", got)
			}
		})
	}
}

func TestANewLeaderRepairsABucketThatHasLostAllButItsHead(t *testing.T) {
	l, _ := quietLeader(t)
	for _, name := range slices.Concat(l.Names(objname.ChunksPrefix), l.Names(objname.IndexesPrefix), l.Names(objname.SnapshotsPrefix)) {
		l.Replace(name, nil)
	}
	l.TakeOver()
	if err := l.Archive.CheckNow(l.Ctx, time.Minute); !IsDamage(err) {
		t.Fatal(err)
	}
	l.Run(2, 0)
	l.WantRestorable(nil)
	if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, 2, l.Latest.Tip.Revision); !IsDamage(err) {
		t.Error("a read of the lost history gives", err)
	}
}

func TestLostHistoryIsReportedOnceAndEndangersNoKey(t *testing.T) {
	l, round := quietLeader(t)
	name := objname.Chunk(Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[1])
	l.Replace(name, nil)
	if got := slices.Concat(round(), round()); !slices.Equal(got, []string{name}) {
		t.Error("two rounds report", got)
	}
	if err := l.Archive.CheckNow(l.Ctx, time.Minute); err != nil {
		t.Error(err)
	}
}

func TestARoundTakesAFewRequests(t *testing.T) {
	l, round := quietLeader(t)
	if got := l.Bucket.Count(func() { round() }); got["list"] != 3 || got["get"] > 8 || len(got) > 2 {
		t.Error(got)
	}
}

func TestACheckThatRunsOutOfTimeSaysSo(t *testing.T) {
	l, _ := quietLeader(t)
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "get" && name != objname.Head {
			return context.DeadlineExceeded
		}
		return nil
	})
	if err := l.Archive.CheckNow(l.Ctx, 0); !errors.Is(err, ErrPartlyRead) {
		t.Error(err)
	}
}

func TestACheckWhoseCallerRunsOutOfTimeAfterTheListingSaysTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := quietLeader(t)
		ctx, cancel := context.WithTimeout(l.Ctx, time.Minute)
		defer cancel()
		l.Bucket.Intercept(func(verb, name string) error {
			if verb == "get" && name != objname.Head {
				<-ctx.Done()
				time.Sleep(time.Nanosecond) // A real request ends with its own context, which ends just after ctx.
			}
			return ctx.Err()
		})
		if err := l.Archive.CheckNow(ctx, time.Hour); !errors.Is(err, ErrPartlyRead) {
			t.Error(err)
		}
	})
}

func TestALostChunkIsPutBackWithTheSameBytesOrNotAtAll(t *testing.T) {
	l, round := quietLeader(t)
	chunks := Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[10:13]
	peer := New(l.Bucket, Options{BlockBytes: 300, CacheDir: t.TempDir(), CacheBytes: 1 << 20})
	Must(peer.FetchChunk(l.Ctx, chunks[1]))
	var want [][]byte
	for _, c := range chunks {
		want = append(want, l.Contents(objname.Chunk(c)))
		l.Replace(objname.Chunk(c), nil)
	}
	garbled := want[2]
	garbled[10], want[2] = ^garbled[10], nil
	copies := map[head.Chunk][]byte{
		chunks[0]: peer.RepackChunk(chunks[0], l.Records[chunks[0].After.Index:chunks[0].Last.Index]),
		chunks[1]: peer.CachedChunk(chunks[1]),
		chunks[2]: garbled,
	}
	round()
	err := l.Archive.RewriteChunks(l.Ctx, l.Latest.Manifest, func(_ context.Context, c head.Chunk) []byte { return copies[c] })
	if err != nil || l.Archive.RewritesDue() {
		t.Fatal("it has not finished:", err)
	}
	for i, c := range chunks {
		if got := l.Contents(objname.Chunk(c)); !bytes.Equal(got, want[i]) {
			t.Errorf("chunk %d has %d bytes, which are not the %d wanted", i, len(got), len(want[i]))
		}
	}
}
