package archivetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func dump(s *store.State) []byte {
	b := fmt.Append(s.AppendMeta(nil), s.Bytes())
	_ = s.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		b = entry.AppendVersion(append(b, kv.Key...), kv)
		return true
	})
	for lease := range s.Leases() {
		b = fmt.Append(b, slices.Collect(s.LeaseKeys(lease.ID)))
	}
	return b
}

func (l *Leader) WantState(got *store.State, index entry.Index) {
	l.T.Helper()
	if want := l.States[index]; !bytes.Equal(dump(got), dump(want)) {
		l.T.Fatalf("got a state at %v that is not the one at %v", got.Position(), want.Position())
	}
}

func (l *Leader) WantRestorable(from *store.State) {
	l.T.Helper()
	state, v, err := l.Reader().Restore(l.Ctx, from)
	if err != nil {
		l.T.Fatal(err)
	}
	l.WantState(state, v.Tip.Index)
}

// ReadValues fails the test on a wrong or repeated value, or if some are missing without
// an error. It returns how many large ones are missing.
func (l *Leader) ReadValues(a *archive.Archive, m head.Manifest, kvs []*entry.KeyValue) (missing int, err error) {
	l.T.Helper()
	got := make([][]byte, len(kvs))
	err = a.ReadValues(l.Ctx, m, kvs, func(i int, value []byte) { got[i] = append(got[i], value...) })
	for i, kv := range kvs {
		switch large := kv != nil && kv.Value.Large(); {
		case large && got[i] == nil:
			missing++
		case got[i] != nil && (!large || !bytes.Equal(got[i], l.ValueOf(kv))):
			l.T.Fatalf("got %q for %v", got[i], kv)
		}
	}
	if (missing > 0) != (err != nil) {
		l.T.Fatalf("%d values are missing, and the error is %v", missing, err)
	}
	return missing, err
}

// RetainedVersions returns every version that a read of the retained history can come across.
func (l *Leader) RetainedVersions() []*entry.KeyValue {
	kvs := archive.AllKeys(l.States[l.Latest.Floor.Index])
	for _, r := range l.Records[l.Latest.Floor.Index:l.Latest.Tip.Index] {
		for i := range r.Changes {
			kvs = append(kvs, r.Changes[i].Unloaded())
		}
	}
	return kvs
}

// dumpRecord returns all that a chunk keeps of r.
func dumpRecord(r entry.Record) []byte { return append(dumpVersions(r), r.Bytes()...) }

func dumpVersions(r entry.Record) (b []byte) {
	for i := range r.Changes {
		kv := &r.Changes[i]
		b = append(append(entry.AppendVersion(b, kv), kv.Key...), kv.Value.Bytes()...)
	}
	for _, previous := range r.Previous {
		b = entry.AppendVersion(b, previous)
		if previous != nil && previous.Value.Loaded() && r.StoresPrevious() {
			b = append(b, previous.Value.Bytes()...)
		}
	}
	return b
}

func (l *Leader) WantRecord(got entry.Record) {
	l.T.Helper()
	if want := l.Records[got.Index-1]; !bytes.Equal(dumpRecord(got), dumpRecord(want)) {
		l.T.Fatalf("got a record at %v that is not the one written", got.Position)
	}
}

// WantVersions is WantRecord for one that may have no Bytes.
func (l *Leader) WantVersions(got entry.Record) {
	l.T.Helper()
	if want := l.Records[got.Index-1]; got.Position != want.Position || !bytes.Equal(dumpVersions(got), dumpVersions(want)) {
		l.T.Fatalf("got versions at %v that are not those written", got.Position)
	}
}

// ReadHistory reads the revisions from from through to in each way there is. It
// fails the test on a wrong answer, and returns the errors.
func (l *Leader) ReadHistory(a *archive.Archive, m head.Manifest, from, to int64) error {
	l.T.Helper()
	var revisions []int64
	changes := map[string][]archive.Change{}
	for _, r := range l.Records {
		if len(r.Changes) > 0 && from <= r.Revision && r.Revision <= to {
			revisions = append(revisions, r.Revision)
			for i, kv := range r.Changes {
				kind := archive.Updated
				if kv.Deleted() {
					kind = archive.Deleted
				} else if r.Previous[i] == nil {
					kind = archive.Created
				}
				changes[string(kv.Key)] = append(changes[string(kv.Key)], archive.Change{Revision: r.Revision, Kind: kind})
			}
		}
	}
	check := func(blocks []archive.Packed, err error) error {
		if err != nil {
			return err
		}
		var got []int64
		var scratch archive.Scratch
		for _, b := range blocks {
			for _, r := range Must(b.Records(&scratch)) {
				if l.WantRecord(r); len(r.Changes) > 0 && from <= r.Revision && r.Revision <= to {
					got = append(got, r.Revision)
				}
			}
		}
		if !reflect.DeepEqual(got, revisions) {
			l.T.Fatalf("got revisions %v, want %v", got, revisions)
		}
		return nil
	}

	got := map[string][]archive.Change{}
	err := a.Keys(l.Ctx, m, from, to, func(key []byte, c []archive.Change) { got[string(key)] = append(got[string(key)], c...) })
	if err == nil && !reflect.DeepEqual(got, changes) {
		l.T.Fatalf("got changes %v, want %v", got, changes)
	}
	return errors.Join(err, l.readByPicks(a, m, revisions), check(byChunk(l.Ctx, a, m, from, to)))
}

// readByPicks checks that picking the revisions gives their records.
func (l *Leader) readByPicks(a *archive.Archive, m head.Manifest, revisions []int64) error {
	var got []int64
	err := a.RecordsAt(l.Ctx, m, revisions, entry.KeyRange{}, func(r entry.Record) {
		got = append(got, r.Revision)
		l.WantVersions(r)
	})
	if err == nil && !slices.Equal(got, revisions) {
		l.T.Fatalf("picked revisions %v, want %v", got, revisions)
	}
	return err
}

func byChunk(ctx context.Context, a *archive.Archive, m head.Manifest, from, to int64) (blocks []archive.Packed, err error) {
	chunks, err := a.Chunks(ctx, m, from, to)
	if err != nil {
		return nil, err
	}
	err = ordered.Run(ctx, ordered.Limits{Items: a.Options().Parallelism}, chunks, nil, a.FetchChunk, func(p []archive.Packed) error {
		blocks = append(blocks, p...)
		return nil
	})
	return blocks, err
}

// WantReadable checks all of the history that a client may ask for.
func (l *Leader) WantReadable() {
	l.T.Helper()
	from := max(l.States[l.Latest.Tip.Index].Compacted(), 2)
	if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, from, l.Latest.Tip.Revision); err != nil {
		l.T.Fatal(err)
	}
	if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, l.RetainedVersions()); err != nil {
		l.T.Fatal(err)
	}
}

func (l *Leader) WantSound() {
	l.T.Helper()
	if report, err := verify.Archive(l.Ctx, l.Reader()); err != nil || len(report.Damaged) > 0 || report.Gone > 0 {
		l.T.Fatalf("verify: %v; damaged: %v; gone: %d", err, report.Damaged, report.Gone)
	}
}

// WantRebuilt rebuilds the head, and requires that it keeps the history through index.
func (l *Leader) WantRebuilt(loss head.Loss, index entry.Index) {
	l.T.Helper()
	a := l.Reader()
	found, err := a.CheckedHead(l.Ctx)
	if !errors.Is(err, loss) {
		l.T.Fatalf("got %v, want %v", err, loss)
	}
	remains, err := rebuild.FindSurvivors(l.Ctx, a, l.Latest.Cluster, found)
	if err != nil {
		l.T.Fatal(err)
	}
	want := l.States[index]
	if remains.Last != want.Position() {
		l.T.Fatalf("the remains reach %v, not %v", remains.Last, want.Position())
	}
	before := l.Names("")
	h := Must(rebuild.Head(l.Ctx, a, remains, l.Latest.Head))
	if _, err := a.CheckedHead(l.Ctx, l.Latest.Mark()); err != nil || h.Counter <= l.Latest.Counter || h.Tip.Revision < l.State().Revision()+1e9 {
		l.T.Fatalf("the new head is %+v: %v", h, err)
	}
	state, _, err := l.Reader().Restore(l.Ctx, nil)
	if err != nil || state.Bytes() != want.Bytes() || state.Keys() != want.Keys() {
		l.T.Fatalf("restoring from the new head: %v", err)
	}
	if gone := slices.DeleteFunc(before, func(name string) bool { return l.Contents(name) != nil }); len(gone) > 0 {
		l.T.Fatalf("the recovery deleted %v", gone)
	}
	l.WantSound()
}
