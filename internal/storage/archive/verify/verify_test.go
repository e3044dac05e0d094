package verify_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func TestVerifyGivesAPatternForAChunkThatIsLostWithItsIndex(t *testing.T) {
	l := Busy(t)
	name := objname.Chunk(Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[1])
	l.Replace(name, nil)
	l.Replace(objname.Index(l.Latest.Index), nil)
	if report := Must(Archive(l.Ctx, l.Reader())); !slices.ContainsFunc(report.Damaged, func(d *archive.DamageError) bool {
		// The pattern's stars match slashes too, as those of the clouds' tools do.
		return Must(path.Match(strings.ReplaceAll(d.Object, "/", "_"), strings.ReplaceAll(name, "/", "_")))
	}) {
		t.Errorf("nothing matches %s among %v", name, report.Damaged)
	}
}

func TestVerifyNamesEachOfManyDamagedObjects(t *testing.T) {
	l := Busy(t)
	m := l.Latest.Manifest
	chunks, snapshot := Must(l.Archive.AllChunks(l.Ctx, m)), objname.SnapshotObjects(m.Snapshots[len(m.Snapshots)-1])
	want := func(what string, spoil func([]byte) []byte, unnamed int, names ...string) {
		t.Helper()
		for _, name := range names {
			defer l.Replace(name, l.Contents(name))
			l.Replace(name, spoil(l.Contents(name)))
		}
		report, err := Archive(l.Ctx, l.Reader())
		for _, name := range names[unnamed:] {
			if !slices.ContainsFunc(report.Damaged, func(d *archive.DamageError) bool { return d.Object == name }) {
				t.Errorf("%s: %s is not named", what, name)
			}
		}
		if err != nil || len(report.Damaged) != len(names) {
			t.Errorf("%s: verify found %v: %v", what, report.Damaged, err)
		}
	}
	lost := func([]byte) []byte { return nil }
	want("a whole snapshot", lost, 0, snapshot...)
	want("its parts", func(b []byte) []byte { return b[:len(b)/2] }, 0, snapshot[1:]...)
	want("longer objects", func(b []byte) []byte { return append(slices.Clip(b), 0) }, 0, objname.Chunk(chunks[1]), objname.Index(m.Index), snapshot[1])
	// Only its index knew the first one's name, so the gap that it leaves is named instead.
	want("a chunk and its index", lost, 1, objname.Chunk(chunks[1]), objname.Index(m.Index), objname.Chunk(chunks[len(chunks)-1]), snapshot[1])
}

func TestVerifyNamesADamagedChunkThoughItsIndexIsLost(t *testing.T) {
	l := Busy(t)
	name := objname.Chunk(Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[1])
	l.FlipByte(name, int64(len(l.Contents(name))-1))
	l.Replace(objname.Index(l.Latest.Index), nil)
	if report := Must(Archive(l.Ctx, l.Reader())); !slices.ContainsFunc(report.Damaged, func(d *archive.DamageError) bool { return d.Object == name }) {
		t.Errorf("%s is not among %v", name, report.Damaged)
	}
}
