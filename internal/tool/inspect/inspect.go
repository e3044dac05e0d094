// Package inspect shows an operator what a bucket holds. It needs no running
// node, and only reads.
package inspect

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// printBytes bounds the values of a snapshot that are in memory at once.
const printBytes = 64 << 20

// An Inspector prints parts of one version of an archive.
type Inspector struct {
	archive *archive.Archive
	head    head.Head
	out     io.Writer
	values  bool
}

// New reads the head. Values may be secrets, so they are printed only if asked for.
func New(ctx context.Context, a *archive.Archive, out io.Writer, values bool) (*Inspector, error) {
	v, err := a.ExistingHead(ctx)
	return &Inspector{a, v.Head, out, values}, err
}

// Head prints the head as JSON. Inline chunks hold values, and are left out with them.
func (in *Inspector) Head() error {
	h := in.head
	if !in.values {
		h.Manifest = h.WithoutInline()
	}
	encoder := json.NewEncoder(in.out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(h)
}

// Objects prints a line for each live snapshot and chunk.
func (in *Inspector) Objects(ctx context.Context) error {
	snapshots, chunks, err := in.archive.Live(ctx, in.head.Manifest)
	for _, s := range snapshots {
		in.printSnapshot(s)
	}
	for _, c := range chunks {
		in.printChunk(c)
	}
	return err
}

// Chunk prints the entries of the chunk that has a name, or holds a revision.
func (in *Inspector) Chunk(ctx context.Context, which string) error {
	if err := in.archive.CheckSource(ctx, in.head.Mark()); err != nil {
		return err
	}
	_, chunks, err := in.archive.Live(ctx, in.head.Manifest)
	if err != nil {
		return err
	}
	revision, _ := strconv.ParseInt(which, 10, 64)
	i := slices.IndexFunc(chunks, func(c head.Chunk) bool {
		return objname.Chunk(c) == which || c.After.Revision < revision && revision <= c.Last.Revision
	})
	if i < 0 {
		return fmt.Errorf("no live chunk has the name or revision %q", which)
	}
	blocks, err := in.archive.FetchChunk(ctx, chunks[i])
	if err != nil {
		return err
	}
	in.printChunk(chunks[i])
	for _, b := range blocks {
		records, err := b.Records(nil)
		if err != nil {
			return err
		}
		fmt.Fprintf(in.out, "block at %d, %d bytes\n", b.Offset, b.Bytes)
		for _, r := range records {
			in.printEntry(r.Entry)
		}
	}
	return nil
}

// Snapshot prints the contents of the snapshot that has a name, or is the newest
// at or before a revision.
func (in *Inspector) Snapshot(ctx context.Context, which string) error {
	if err := in.archive.CheckSource(ctx, in.head.Mark()); err != nil {
		return err
	}
	revision, _ := strconv.ParseInt(which, 10, 64)
	snapshots := in.head.Snapshots
	if before := in.head.Prelude.Snapshot; before.At.Index > 0 {
		snapshots = slices.Concat([]head.Snapshot{before}, snapshots)
	}
	for _, s := range slices.Backward(snapshots) {
		if objname.Snapshot(s) != strings.TrimSuffix(which, "/")+"/" && s.At.Revision > revision {
			continue
		}
		state, err := in.archive.LoadSnapshot(ctx, s)
		if err == nil {
			err = archive.CheckWhole(state)
		}
		if err != nil {
			return err
		}
		in.printSnapshot(s)
		return in.printState(ctx, s, state)
	}
	return fmt.Errorf("no live snapshot has the name %q, or is at or before that revision", which)
}

// Key prints every retained change to a key, oldest first. It reads only the
// blocks that hold them.
func (in *Inspector) Key(ctx context.Context, key string) error {
	if err := in.archive.CheckSource(ctx, in.head.Mark()); err != nil {
		return err
	}
	m := in.head.Manifest
	var revisions []int64
	err := in.archive.Keys(ctx, m, m.FirstRevision(), m.Tip.Revision, func(changed []byte, changes []archive.Change) {
		if string(changed) == key {
			for _, c := range changes {
				revisions = append(revisions, c.Revision)
			}
		}
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(in.out, "%q has %d changes in the retained history, revisions %d to %d\n", key, len(revisions), m.FirstRevision(), m.Tip.Revision)
	return in.archive.RecordsAt(ctx, m, revisions, entry.RangeOf([]byte(key), nil), func(r entry.Record) {
		for i := range r.Changes {
			if kv := &r.Changes[i]; string(kv.Key) == key {
				fmt.Fprintf(in.out, "%d %s %s\n", r.Revision, timestamp(r.Wall), in.describe(kv))
			}
		}
	})
}

func (in *Inspector) printChunk(c head.Chunk) {
	var where string
	if c.Inline != "" {
		where = ", inside the head"
	}
	fmt.Fprintf(in.out, "%s: after revision %d through %d, %s, %d bytes%s\n",
		objname.Chunk(c), c.After.Revision, c.Last.Revision, timestamp(c.Wall), c.Bytes, where)
}

func (in *Inspector) printSnapshot(s head.Snapshot) {
	var partial string
	if s.Partial {
		partial = ", a salvage that lacks some values"
	} else if s == in.head.Draft.Outline {
		partial = ", the outline of a snapshot that is being written"
	} else if s.Outline {
		partial = ", an outline, which has no large values"
	}
	fmt.Fprintf(in.out, "%s: revision %d, %s, %d bytes of keys and values in %d parts%s\n",
		objname.Snapshot(s), s.At.Revision, timestamp(s.Wall), s.Weight, s.Parts, partial)
	for _, layer := range s.Chain()[:len(s.Layers.List())] {
		fmt.Fprintf(in.out, "  builds on %s: revision %d, %d bytes in %d parts\n", objname.Snapshot(layer), layer.At.Revision, layer.Weight, layer.Parts)
	}
}

func (in *Inspector) printEntry(e *entry.Entry) {
	fmt.Fprintf(in.out, "  entry %d, epoch %d, revision %d, %s", e.Index, e.Epoch, e.Revision, timestamp(e.Wall))
	if e.JumpTo != 0 {
		fmt.Fprint(in.out, ", a jump")
	}
	if id, _, ok := store.DedupRecordOf(e); ok {
		fmt.Fprintf(in.out, ", request %x", id.Nonce)
	}
	if author := store.AuthorOf(e); author != "" {
		fmt.Fprintf(in.out, ", by %q", author)
	}
	fmt.Fprintln(in.out)
	for i := range e.Changes {
		fmt.Fprintln(in.out, "   ", in.describe(&e.Changes[i]))
	}
}

func (in *Inspector) printState(ctx context.Context, s head.Snapshot, state *store.State) error {
	fmt.Fprintf(in.out, "%d keys, compacted to revision %d\n", state.Keys(), state.Compacted())
	for lease := range state.Leases() {
		fmt.Fprintf(in.out, "  lease %x, ttl %d s\n", lease.ID, lease.TTL)
	}
	var (
		some  []*entry.KeyValue
		bytes int
		err   error
	)
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { // a State never fails
		if some, bytes = append(some, kv), bytes+len(kv.Key)+kv.Value.Len(); bytes >= printBytes {
			err, some, bytes = in.printKeys(ctx, s, some), some[:0], 0
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return in.printKeys(ctx, s, some)
}

// printKeys prints some of s's keys, with the values that s itself holds.
func (in *Inspector) printKeys(ctx context.Context, s head.Snapshot, kvs []*entry.KeyValue) error {
	if in.values {
		alone := head.Manifest{Floor: s.At, Tip: s.At, Snapshots: []head.Snapshot{s}}
		if err := in.archive.LoadValues(ctx, alone, kvs); err != nil {
			return err
		}
	}
	for _, kv := range kvs {
		if _, err := fmt.Fprintln(in.out, " ", in.describe(kv)); err != nil {
			return err
		}
	}
	return nil
}

func (in *Inspector) describe(kv *entry.KeyValue) string {
	if kv.Deleted() {
		return fmt.Sprintf("%q deleted", kv.Key)
	}
	text := fmt.Sprintf("%q version %d, created %d, modified %d, %d bytes", kv.Key, kv.Version, kv.CreateRevision, kv.ModRevision, kv.Value.Len())
	if kv.Lease != 0 {
		text += fmt.Sprintf(", lease %x", kv.Lease)
	}
	if !in.values {
		return text
	}
	plain, err := kv.Value.Plain()
	if err != nil {
		return fmt.Sprintf("%s, which cannot be shown: %v", text, err)
	}
	return fmt.Sprintf("%s: %q", text, plain)
}

// timestamp is in the form that `cairn restore --time` takes.
func timestamp(wall int64) string {
	return entry.Stamp{Wall: wall}.Time().UTC().Format("2006-01-02T15:04:05.000Z")
}
