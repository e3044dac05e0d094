package archive

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// quietLeader has a snapshot, an index, and chunks on both sides of that snapshot.
// Its checker has had one round. round lets another go by, and returns the objects that it reported.
func quietLeader(t *testing.T) (l *leader, round func() []string) {
	l = newLeader(t, Options{BlockBytes: 300, PartBytes: 600, Parallelism: 1}, Policy{SnapshotChunks: 20})
	l.run(34, 4)
	var reported []string
	l.archive.opts.Damaged = func(object string) { reported = append(reported, object) }
	c := NewChecker(l.archive)
	round = func() []string {
		l.now, reported = l.now.Add(checkInterval), nil
		if err := c.Step(l.ctx, l.head.Head); err != nil {
			t.Fatal(err)
		}
		return slices.Compact(reported)
	}
	if got := round(); got != nil || len(l.head.Snapshots) != 1 {
		t.Fatalf("a sound bucket has the damage %v, and the snapshots %v", got, l.head.Snapshots)
	}
	return l, round
}

var essentialObjects = map[string]func(*leader) string{
	"meta":  func(l *leader) string { return metaName(l.head.Snapshots[0]) },
	"part":  func(l *leader) string { return partName(l.head.Snapshots[0], 1) },
	"chunk": func(l *leader) string { return ChunkName(must(l.archive.AllChunks(l.ctx, l.head.Manifest))[30]) },
}

var visibleDamages = map[string]func(*leader, string){
	"deleted":     func(l *leader, name string) { l.replace(name, nil) },
	"cut short":   func(l *leader, name string) { l.replace(name, l.contents(name)[:10]) },
	"overwritten": func(l *leader, name string) { l.flipByte(name, 10) },
}

// rot changes an object's bytes, and leaves its row of a listing as it was.
func (l *leader) rot(name string) {
	now := l.now
	l.now = must(l.bucket.Bucket.List(l.ctx, name))[0].Modified
	l.flipByte(name, 10)
	l.now = now
}

func TestAQuietLeaderFindsDamageInOneRoundAndRepairsIt(t *testing.T) {
	for how, damage := range visibleDamages {
		for kind, pick := range essentialObjects {
			t.Run(kind+" "+how, func(t *testing.T) {
				l, round := quietLeader(t)
				name := pick(l)
				damage(l, name)
				if got := round(); !slices.Equal(got, []string{name}) || l.archive.Lacks(l.head.Manifest) == nil {
					t.Fatalf("it reports %v", got)
				}
				if l.run(1, 0); l.archive.Lacks(l.head.Manifest) != nil {
					t.Fatal("it has not been repaired")
				}
				if err := l.reader().CheckNow(l.ctx, time.Minute); err != nil {
					t.Fatal(err)
				}
				l.wantRestorable(nil)
			})
		}
		t.Run("index "+how, func(t *testing.T) {
			l, round := quietLeader(t)
			damage(l, IndexName(l.head.Index))
			round()
			l.run(1, 0)
			l.wantSound()
		})
	}
}

func TestRotIsFoundByTheSlowReadAndAtAStop(t *testing.T) {
	for kind, pick := range essentialObjects {
		t.Run(kind, func(t *testing.T) {
			l, round := quietLeader(t)
			l.rot(pick(l))
			if err := l.reader().CheckNow(l.ctx, time.Minute); !isDamage(err) {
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
	for _, name := range slices.Concat(l.names(chunksPrefix), l.names(indexesPrefix), l.names(snapshotsPrefix)) {
		l.replace(name, nil)
	}
	l.takeOver()
	if err := l.archive.CheckNow(l.ctx, time.Minute); !isDamage(err) {
		t.Fatal(err)
	}
	l.run(2, 0)
	l.wantRestorable(nil)
	if err := l.readHistory(l.reader(), l.head.Manifest, 2, l.head.Tip.Revision); !isDamage(err) {
		t.Error("a read of the lost history gives", err)
	}
}

func TestLostHistoryIsReportedOnceAndEndangersNoKey(t *testing.T) {
	l, round := quietLeader(t)
	name := ChunkName(must(l.archive.AllChunks(l.ctx, l.head.Manifest))[1])
	l.replace(name, nil)
	if got := slices.Concat(round(), round()); !slices.Equal(got, []string{name}) {
		t.Error("two rounds report", got)
	}
	if err := l.archive.CheckNow(l.ctx, time.Minute); err != nil {
		t.Error(err)
	}
}

func TestARoundTakesAFewRequests(t *testing.T) {
	l, round := quietLeader(t)
	if got := l.bucket.count(func() { round() }); got["list"] != 3 || got["get"] > 8 || len(got) > 2 {
		t.Error(got)
	}
}

func TestACheckThatRunsOutOfTimeSaysSo(t *testing.T) {
	l, _ := quietLeader(t)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "get" && name != headName {
			return context.DeadlineExceeded
		}
		return nil
	})
	if err := l.archive.CheckNow(l.ctx, 0); !errors.Is(err, ErrPartlyRead) {
		t.Error(err)
	}
}

func TestANarrowListingCoversEveryEssentialChunk(t *testing.T) {
	for _, span := range [][2]entry.Index{{1, 1}, {9, 10}, {1, 1200}, {990, 1010}, {99_995, 100_004}, {199, 298}, {199, 299}} {
		var chunks []expected
		for first := span[0]; first <= span[1]; first++ {
			chunks = append(chunks, expected{object: chunkObject(head.Chunk{After: entry.Position{Index: first - 1}, Last: entry.Position{Index: first}})})
		}
		prefixes := essentialPrefixes(head.Head{}, chunks)
		for _, c := range chunks {
			if !slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(c.name, p) }) {
				t.Fatalf("none of %v covers %s", prefixes, c.name)
			}
		}
	}
}

func TestALostChunkIsPutBackWithTheSameBytesOrNotAtAll(t *testing.T) {
	l, round := quietLeader(t)
	chunks := must(l.archive.AllChunks(l.ctx, l.head.Manifest))[10:13]
	peer := New(l.bucket, Options{BlockBytes: 300, CacheDir: t.TempDir(), CacheBytes: 1 << 20})
	must(peer.FetchChunk(l.ctx, chunks[1]))
	var want [][]byte
	for _, c := range chunks {
		want = append(want, l.contents(ChunkName(c)))
		l.replace(ChunkName(c), nil)
	}
	garbled := want[2]
	garbled[10], want[2] = ^garbled[10], nil
	copies := map[head.Chunk][]byte{
		chunks[0]: peer.RepackChunk(chunks[0], l.records[chunks[0].After.Index:chunks[0].Last.Index]),
		chunks[1]: peer.CachedChunk(chunks[1]),
		chunks[2]: garbled,
	}
	round()
	err := l.archive.RewriteChunks(l.ctx, l.head.Manifest, func(_ context.Context, c head.Chunk) []byte { return copies[c] })
	if err != nil || l.archive.RewritesDue() {
		t.Fatal("it has not finished:", err)
	}
	for i, c := range chunks {
		if got := l.contents(ChunkName(c)); !bytes.Equal(got, want[i]) {
			t.Errorf("chunk %d has %d bytes, which are not the %d wanted", i, len(got), len(want[i]))
		}
	}
}
