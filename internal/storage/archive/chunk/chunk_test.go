package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// text is about as compressible as an object of Kubernetes.
func text(r *rand.Rand, n int) (b []byte) {
	fields := []string{`"name":"worker-`, `"image":"registry.example/batch/runner:v`, `"phase":"Running","restartCount":"`, `"mountPath":"/var/lib/task/`, `"uid":"`}
	for len(b) < n {
		b = fmt.Appendf(b, `%s%x",`, fields[r.IntN(len(fields))], r.Uint64N(1<<(28+r.IntN(36))))
	}
	return b[:n]
}

func noise(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// edit replaces a few stretches with others of another length.
func edit(r *rand.Rand, b []byte, edits int) []byte {
	b = bytes.Clone(b)
	for range edits {
		at := r.IntN(len(b) + 1)
		b = slices.Replace(b, at, min(len(b), at+r.IntN(20)), noise(r, r.IntN(20))...)
	}
	return b
}

// A log makes records, whose values come in each form that a node may have.
type log struct {
	*rand.Rand
	at   entry.Position
	live map[string]*entry.KeyValue
}

func newLog(seed uint64) *log {
	return &log{rand.New(rand.NewPCG(seed, 0)), entry.Origin, map[string]*entry.KeyValue{}}
}

func (l *log) write(changes ...entry.KeyValue) entry.Record {
	r := entry.Record{Entry: entry.Next(l.at, 1, entry.Stamp{}, entry.Body{Changes: changes})}
	for i := range r.Changes {
		kv := &r.Changes[i]
		r.Previous = append(r.Previous, l.live[string(kv.Key)])
		if l.live[string(kv.Key)] = kv; kv.Deleted() {
			delete(l.live, string(kv.Key))
		}
	}
	l.at = r.Position
	return r
}

func put(key string, value []byte, packed bool) entry.KeyValue {
	kv := entry.KeyValue{Key: []byte(key), Value: entry.ValueOf(value), Version: 1}
	if packed {
		kv.Value = entry.NameOf(value).Value(entry.AppendPacked(nil, value))
	}
	return kv
}

// Some keys are prefixes of others, and some are too long for a bound.
var keys = []string{"a", "a\x00", "a/", "a/1", "a/2", "b", "ba", "hot", strings.Repeat("k", 900), strings.Repeat("k", 900) + "2", "z", "\xff"}

func (l *log) random(n int) (records []entry.Record) {
	for range n {
		var changes []entry.KeyValue
		for range []int{0, 1, 1, 1, 1, 2, 5}[l.IntN(7)] {
			key := keys[l.IntN(len(keys))]
			if l.IntN(3) == 0 {
				key = "hot"
			}
			size := []int{0, 256, 257, apartBytesMin - 1, apartBytesMin, 3000, 9000}[l.IntN(7)]
			switch old, kind := l.live[key], l.IntN(8); {
			case kind == 0:
				changes = append(changes, entry.KeyValue{Key: []byte(key)})
			case kind == 1:
				changes = append(changes, put(key, noise(l.Rand, size), l.IntN(2) == 0))
			case kind < 5 && old != nil:
				changes = append(changes, put(key, edit(l.Rand, old.Value.Bytes(), 3), l.IntN(2) == 0))
			default:
				changes = append(changes, put(key, text(l.Rand, size), l.IntN(2) == 0))
			}
		}
		r := l.write(changes...)
		for i, previous := range r.Previous {
			if previous != nil && l.IntN(10) == 0 {
				r.Previous[i] = previous.Unloaded()
			}
		}
		records = append(records, r)
	}
	return records
}

// A written chunk has one block of records.
type written struct {
	records []byte
	values  []byte
	places  Places
}

func write(w *Writer, records []entry.Record, blockBytes int) (c written) {
	d := w.WriteValues(records, blockBytes, func(block []byte) int64 {
		c.values = append(c.values, block...)
		return int64(len(block))
	})
	if d != nil {
		c.places = must(d.Places(int64(len(c.values))))
	}
	for _, r := range records {
		c.records, _ = AppendRecord(c.records, r)
	}
	return c
}

func (c written) read(places []Place) *Values {
	var blocks [][]byte
	for _, p := range places {
		blocks = append(blocks, c.values[p.Offset:][:p.Bytes])
	}
	return NewValues(blocks...)
}

func same(got, want *entry.KeyValue) bool {
	return got.Equal(want) && got.NeedsLoading() == want.NeedsLoading() &&
		(want == nil || want.NeedsLoading() || bytes.Equal(got.Value.Bytes(), want.Value.Bytes()))
}

func (l *log) keyRange() entry.KeyRange {
	key := func() []byte { return []byte(keys[l.IntN(len(keys))]) }
	return entry.RangeOf(key(), [][]byte{nil, nil, {0}, key(), key()}[l.IntN(5)])
}

func TestEveryQueryGetsItsRecordsFromTheBlocksThatTheDirectoryNames(t *testing.T) {
	var (
		w Writer
		d Decoder
	)
	for seed := range uint64(40) {
		l := newLog(seed)
		l.random(30)
		records := l.random(60)
		c := write(&w, records, 1<<l.IntN(14))

		whole := must(d.Whole(c.records, c.read(c.places)))
		if !slices.EqualFunc(whole, records, func(got, want entry.Record) bool {
			return bytes.Equal(got.Bytes(), want.Bytes()) && slices.EqualFunc(got.Previous, want.Previous, same)
		}) {
			t.Fatalf("seed %d: the whole records differ", seed)
		}
		if !slices.EqualFunc(must(d.Summaries(c.records)), records, func(got, want entry.Record) bool { return got.Position == want.Position }) {
			t.Fatalf("seed %d: the summaries differ", seed)
		}

		first, last := records[0].Revision, l.at.Revision
		for range 20 {
			from, x, y := first+l.Int64N(last-first), l.keyRange(), l.keyRange()
			q := Query{From: from, Through: from + l.Int64N(last-from+1)}
			wants := func(revision int64, key []byte) (record, value bool) {
				return q.From <= revision && revision <= q.Through, q.Keys == nil || x.Contains(key) || y.Contains(key)
			}
			if kind := l.IntN(3); kind == 1 {
				q.Keys = Union([]entry.KeyRange{x, y})
			} else if kind == 2 {
				q = Picking(Pick{last, y}, Pick{from, x}, Pick{from, x})
				wants = func(revision int64, key []byte) (record, value bool) {
					return revision == from || revision == last, revision == from && x.Contains(key) || revision == last && y.Contains(key)
				}
			}
			values := c.read(c.places.Wanted(q))
			got := must(d.Wanted(c.records, q, values))
			for _, want := range records {
				if wanted, _ := wants(want.Revision, nil); !wanted || len(want.Changes) == 0 {
					continue
				}
				r := got[0]
				if got = got[1:]; r.Position != want.Position {
					t.Fatalf("seed %d: got %v for %v", seed, r.Position, want.Position)
				}
				for i := range want.Changes {
					_, wanted := wants(r.Revision, r.Changes[i].Key)
					if !r.Changes[i].Equal(&want.Changes[i]) || !r.Previous[i].Equal(want.Previous[i]) ||
						wanted && (r.Changes[i].Value.Packed() || !same(&r.Changes[i], &want.Changes[i]) || !same(r.Previous[i], want.Previous[i])) {
						t.Fatalf("seed %d: change %d of %v differs", seed, i, r.Position)
					}
				}
			}
			if values.Release(); len(got) > 0 {
				t.Fatalf("seed %d: got %v, which is not wanted", seed, got[0].Position)
			}
		}
	}
}

func TestOneValueOfAHotKeyIsInOneSmallBlock(t *testing.T) {
	l := newLog(1)
	var records []entry.Record
	for range 200 {
		records = append(records, l.write(put("hot", text(l.Rand, 4000), true)))
	}
	c := write(new(Writer), records, 8<<10)
	for _, r := range records {
		kv := &r.Changes[0]
		places := c.places.Wanted(Picking(Pick{r.Revision, entry.RangeOf(kv.Key, nil)}))
		if len(places) != 1 || places[0].Bytes > 16<<10 || !bytes.Equal(must(c.read(places).Stored(kv)), kv.Value.Stored()) {
			t.Fatalf("revision %d is in %v", r.Revision, places)
		}
	}
}

// updates rewrites an eighth of so many values.
func (l *log) updates(n, valueBytes int, packed bool) (records []entry.Record, storedBytes int) {
	for i := range n {
		key, value := fmt.Sprintf("/registry/pods/default/worker-%08x", l.Uint32()+uint32(i)), text(l.Rand, valueBytes)
		l.write(put(key, value, true))
		value = append(text(l.Rand, valueBytes/8), value[valueBytes/8:]...)
		records = append(records, l.write(put(key, value, packed)))
		storedBytes += len(entry.AppendPacked(nil, value))
	}
	return records, storedBytes
}

func TestAChunkIsLittleLargerThanItsNewValuesPacked(t *testing.T) {
	for _, packed := range []bool{true, false} {
		records, storedBytes := newLog(1).updates(300, 7000, packed)
		if c := write(new(Writer), records, 64<<10); len(c.values)+len(c.records) > storedBytes*6/5 {
			t.Errorf("packed %v: %d bytes of values and %d of records, for %d", packed, len(c.values), len(c.records), storedBytes)
		}
	}
}

// An earlier attempt at a chunk may land after a later one, and their writer's cache may have changed in between.
func TestTheBytesDoNotDependOnTheFormOfAPreviousValue(t *testing.T) {
	l := newLog(2)
	l.random(50)
	records := l.random(100)
	var w Writer
	before := write(&w, records, 4096)
	for _, r := range records {
		for i, kv := range r.Previous {
			if kv != nil && kv.Value.Packed() {
				r.Previous[i] = must(kv.Unpacked(nil))
			} else if kv != nil && kv.Value.Loaded() {
				r.Previous[i] = kv.WithValue(entry.AppendPacked(nil, kv.Value.Bytes()))
			}
		}
	}
	if after := write(&w, records, 4096); !bytes.Equal(after.values, before.values) || !bytes.Equal(after.records, before.records) {
		t.Error("the chunks differ")
	}
}

// A section's checksum finds damage first. This is the defence against a fault in the writer.
func TestNoFlippedBitAmongTheValuesGivesAWrongOne(t *testing.T) {
	l := newLog(3)
	packed, _ := l.updates(2, 1100, true)
	plain, _ := l.updates(2, 1100, false)
	records := append(packed, plain...)
	c := write(new(Writer), records, 1<<20)
	var d Decoder
	for bit := range 8 * len(c.values) {
		c.values[bit/8] ^= 1 << (bit % 8)
		values := c.read(c.places)
		got, err := d.Wanted(c.records, Query{Through: l.at.Revision}, values)
		if err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatal(err)
		}
		for i, r := range got {
			if !same(&r.Changes[0], &records[i].Changes[0]) || !r.Previous[0].NeedsLoading() && !same(r.Previous[0], records[i].Previous[0]) {
				t.Fatalf("bit %d changes record %d", bit, i)
			}
		}
		values.Release()
		c.values[bit/8] ^= 1 << (bit % 8)
	}
}

func TestADifferenceIsAboutAsLongAsTheEdits(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 0))
	var d differ
	for _, size := range []int{1000, 7000, 100_000, 2 << 20} {
		for _, base := range [][]byte{text(r, size), noise(r, size), make([]byte, size)} {
			value := edit(r, base, 10)
			value = slices.Concat(value[size/2:], value[:size/2]) // and its halves change places
			difference := d.append(nil, value, base)
			if !bytes.Equal(must(appendWhole(nil, difference, base, len(value))), value) || len(difference) > 600 {
				t.Errorf("the difference for %d bytes has %d", size, len(difference))
			}
		}
	}
}

func FuzzDifference(f *testing.F) {
	f.Add([]byte(strings.Repeat("abcdefghijk", 20)), []byte(strings.Repeat("abcdefghijk", 9)))
	f.Add([]byte{0, 200, 1, 3}, []byte{})
	f.Fuzz(func(t *testing.T, value, base []byte) {
		if whole := must(appendWhole(nil, new(differ).append(nil, value, base), base, len(value))); !bytes.Equal(whole, value) {
			t.Errorf("got %q", whole)
		}
		if whole, _ := appendWhole(nil, value, base, 100); len(whole) > 100+len(value) {
			t.Errorf("garbage made %d bytes", len(whole))
		}
	})
}

func FuzzBlocks(f *testing.F) {
	c := write(new(Writer), newLog(5).random(12), 1<<20)
	f.Add(c.records, c.values)
	f.Fuzz(func(_ *testing.T, records, values []byte) {
		_, _ = new(Decoder).Whole(records, NewValues(values))
		_, _ = new(Decoder).Wanted(records, Query{Through: 100}, NewValues(values))
		_, _ = Directory(values).Places(0)
	})
}

func TestAUnionHasJustTheKeysOfItsRanges(t *testing.T) {
	l := newLog(6)
	for range 2000 {
		ranges, probe := []entry.KeyRange{l.keyRange(), l.keyRange(), l.keyRange()}, l.keyRange()
		union := Union(slices.Clone(ranges))
		for _, key := range keys {
			for _, key := range [][]byte{[]byte(key), []byte(key + "\x00")} {
				want := slices.ContainsFunc(ranges, func(r entry.KeyRange) bool { return r.Contains(key) })
				if union.Contains(key) != want || union.Covers(probe) && probe.Contains(key) && !want {
					t.Fatalf("the union of %q is wrong about %q, or covers %q", ranges, key, probe)
				}
			}
		}
		if i := slices.IndexFunc(ranges, func(r entry.KeyRange) bool { return !union.Covers(r) }); i >= 0 {
			t.Fatalf("the union of %q does not cover %q", ranges, ranges[i])
		}
	}
}

// BenchmarkUpdates gives the cost of an update of 7 KB to the leader, and to a replay.
func BenchmarkUpdates(b *testing.B) {
	const n = 1000
	for _, packed := range []bool{true, false} {
		records, storedBytes := newLog(1).updates(n, 7000, packed)
		var w Writer
		c := write(&w, records, 64<<10)
		each := func(name string, do func()) {
			b.Run(fmt.Sprintf("packed=%v/%s", packed, name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/update")
				b.ReportMetric(float64(len(c.values)+len(c.records))/float64(storedBytes), "bytes/packed-byte")
			})
		}
		each("write", func() { w.WriteValues(records, 64<<10, func([]byte) int64 { return 1 }) })
		var d Decoder
		each("replay", func() {
			values := c.read(c.places)
			must(d.Wanted(c.records, Query{Through: 1 << 20}, values))
			values.Release()
		})
		each("summaries", func() { must(d.Summaries(c.records)) })
	}
}

func TestAmongPackedValuesOnlyThoseThatMayShrinkGoIntoTheFrame(t *testing.T) {
	l := newLog(7)
	records, _ := l.updates(10, 2000, true)
	twice := noise(l.Rand, 3000)
	for _, kv := range []entry.KeyValue{put("noise", noise(l.Rand, 3000), false), put("text", text(l.Rand, 3000), false), put("twice", twice, false), put("twice", twice, false)} {
		records = append(records, l.write(kv))
	}
	c := write(new(Writer), records, 1<<20)
	values := c.read(c.places)
	for _, r := range records[10:] {
		kv := &r.Changes[0]
		if inFrame := must(values.item(idOf(kv))).packed == nil; inFrame == (string(kv.Key) == "noise") || !bytes.Equal(must(values.Stored(kv)), kv.Value.Stored()) {
			t.Errorf("%s is in the frame: %t", kv.Key, inFrame)
		}
	}
}
