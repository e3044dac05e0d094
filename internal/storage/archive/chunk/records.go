package chunk

import (
	"bytes"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A block of records is a run of these:
//
//	entry     behind its length. If any of its values is apart, only its summary, and
//	          then each of its other large values in its stored form, behind its length
//	for each of its changes:
//	  the previous version, as entry.AppendVersion writes it, and if its value is large:
//	  byte      its place
//
// A previous value that follows is plain. It mostly resembles its successor, so it compresses to little.

// The places of a large previous value.
const (
	omitted byte = iota
	follows
	apart
)

const (
	// versionBytesUsual is what a previous version takes beside its value.
	versionBytesUsual = 24
	// bytesBetweenYields take about a fifth of a millisecond to unpack.
	bytesBetweenYields = 96 << 10
	// A record with more than deferredChangesMax is unpacked at once, since Unpack looks at all its changes each time.
	deferredChangesMax = 16
)

// placeOf is for a record that stores its previous values.
func placeOf(previous *entry.KeyValue) byte {
	switch {
	case previous == nil || previous.NeedsLoading():
		return omitted
	case IsApart(previous.Value):
		return apart
	}
	return follows
}

// AppendRecord appends r to a block of records. It also returns the plain size of the values that it leaves to WriteValues.
func AppendRecord(b []byte, r entry.Record) (_ []byte, apartBytes int) {
	for i := range r.Changes {
		if v := r.Changes[i].Value; IsApart(v) {
			apartBytes += v.Len()
		}
	}
	// Growing by steps would leave much garbage, for a deletion of many keys.
	b = slices.Grow(b, len(r.Summary())+len(r.Previous)*versionBytesUsual)
	if apartBytes == 0 {
		b = codec.AppendBytes(slices.Grow(b, len(r.Bytes())+int(r.ReplacedBytes())), r.Bytes())
	} else {
		b = codec.AppendBytes(b, r.Summary())
		for i := range r.Changes {
			if v := r.Changes[i].Value; v.Large() && !IsApart(v) {
				b = codec.AppendBytes(b, v.Stored())
			}
		}
	}
	stores := r.StoresPrevious()
	for _, previous := range r.Previous {
		if b = entry.AppendVersion(b, previous); previous == nil || !previous.Value.Large() {
			continue
		}
		place := omitted
		if stores {
			place = placeOf(previous)
		}
		switch b = append(b, place); place {
		case follows:
			b = append(b, previous.Value.Bytes()...)
		case apart:
			apartBytes += previous.Value.Len()
		}
	}
	return b, apartBytes
}

// A Decoder decodes one block of records after another. What it returns is in memory that the next call
// uses again, or in that of the blocks. Every value that it loads has been checked against its name.
// The zero Decoder is ready.
type Decoder struct {
	records  []entry.Record
	entries  []*entry.Entry
	versions []entry.KeyValue
	previous []*entry.KeyValue
	summary  []byte // the last record's, if its entry came without values
	places   []byte // of the last record's previous values
	plain    []byte // the values that have been unpacked, or made whole
	stored   [][]byte
	unpacked int // bytes since the last yield
}

// Summaries returns all the records, without the values that are apart. Their entries may have no Bytes.
func (d *Decoder) Summaries(block []byte) ([]entry.Record, error) {
	return d.decode(block, func(entry.Record) (bool, error) { return true, nil })
}

// Wanted returns the records with changes that q wants, and has the values that it wants plain. Their entries may have no Bytes.
// If q is Deferred those values may be packed, and the ones that they replaced may need loading.
func (d *Decoder) Wanted(block []byte, q Query, values *Values) ([]entry.Record, error) {
	return d.decode(block, func(r entry.Record) (bool, error) {
		own := q.Within(r.Revision, r.Revision)
		if len(r.Changes) == 0 || own.Empty() {
			return false, nil
		}
		for i := range r.Changes {
			kv := &r.Changes[i]
			if !own.wantsValue(kv.Key) {
				continue
			}
			err := loadStored(kv, values)
			if err == nil && !(q.Deferred && len(r.Changes) <= deferredChangesMax) {
				err = d.unpack(r, i, d.places[i] == apart, values)
			}
			if err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// Unpack does what a Deferred query has left undone for a change whose value it wanted, with or without the version that
// it replaced. What cannot be unpacked stays as it is, so whoever uses it finds that out, or looks for it elsewhere.
func (d *Decoder) Unpack(r entry.Record, i int, withPrevious bool, values *Values) {
	if len(r.Changes) <= deferredChangesMax {
		previous := r.Previous[i]
		_ = d.unpack(r, i, withPrevious && previous.NeedsLoading() && IsApart(previous.Value) && r.StoresPrevious(), values)
	}
}

// unpack makes a change's value plain, and perhaps loads the previous one, which is then apart.
func (d *Decoder) unpack(r entry.Record, i int, withPrevious bool, values *Values) error {
	if d.unpacked >= bytesBetweenYields {
		yield.Yield()
		d.unpacked = 0
	}
	kv := &r.Changes[i]
	if err := d.loadPlain(kv, values); err != nil || !withPrevious {
		return err
	}
	return d.loadPrevious(r, i, kv.Value.Stored(), values)
}

// Whole returns all the records as they were given to the writer, and needs all the values. Each entry has memory of its own.
func (d *Decoder) Whole(block []byte, values *Values) ([]entry.Record, error) {
	var (
		whole []*entry.Entry
		base  []byte
	)
	records, err := d.decode(block, func(r entry.Record) (bool, error) {
		e, err := d.assemble(r.Entry, values)
		whole = append(whole, e)
		for i := 0; err == nil && i < len(e.Changes); i++ {
			var successor []byte
			if d.places[i] != apart {
				continue
			}
			if successor, err = plain(&base, e.Changes[i].Value); err == nil {
				err = d.loadPrevious(r, i, successor, values)
			}
		}
		return true, err
	})
	for i := range records {
		records[i].Entry = whole[i]
	}
	return records, err
}

// assemble returns a copy of e that has all its values.
func (d *Decoder) assemble(e *entry.Entry, values *Values) (*entry.Entry, error) {
	if e.Bytes() != nil {
		return entry.Decode(bytes.Clone(e.Bytes()))
	}
	d.stored = d.stored[:0]
	for i := range e.Changes {
		if kv := &e.Changes[i]; IsApart(kv.Value) {
			stored, err := values.Stored(kv)
			if err != nil {
				return nil, err
			}
			d.stored = append(d.stored, stored)
		} else if kv.Value.Large() {
			d.stored = append(d.stored, kv.Value.Stored())
		}
	}
	return entry.Assemble(d.summary, d.stored)
}

// decode returns the records that keep wants, which may load their values.
func (d *Decoder) decode(block []byte, keep func(entry.Record) (bool, error)) ([]entry.Record, error) {
	d.records, d.versions, d.previous, d.plain = d.records[:0], d.versions[:0], d.previous[:0], d.plain[:0]
	for r := codec.NewReader(block); r.Len() > 0; {
		e, err := d.readEntry(&r)
		if err != nil {
			return nil, err
		}
		record := entry.Record{Entry: e, Previous: d.readPrevious(&r, e)}
		if r.Err() != nil {
			return nil, r.Err()
		}
		if wanted, err := keep(record); err != nil {
			return nil, err
		} else if wanted {
			d.records = append(d.records, record)
		}
	}
	return d.records, nil
}

func (d *Decoder) readEntry(r *codec.Reader) (*entry.Entry, error) {
	if len(d.entries) == len(d.records) {
		d.entries = append(d.entries, new(entry.Entry))
	}
	e, encoded := d.entries[len(d.records)], r.Bytes()
	if !entry.IsSummary(encoded) {
		return e.Decode(encoded)
	}
	if _, err := e.DecodeSummary(encoded); err != nil {
		return nil, err
	}
	d.summary = encoded
	for i := range e.Changes {
		if kv := &e.Changes[i]; kv.Value.Large() && !IsApart(kv.Value) {
			stored := r.Bytes()
			if !kv.ValueID().Matches(stored) {
				return nil, mismatch(kv)
			}
			*kv = *kv.WithValue(stored)
		}
	}
	return e, nil
}

func (d *Decoder) readPrevious(r *codec.Reader, e *entry.Entry) []*entry.KeyValue {
	first, n := len(d.previous), len(e.Changes)
	if n == 0 {
		return nil
	}
	// Growing by steps would leave each step's array in use, for a deletion of many keys.
	d.versions, d.previous, d.places = slices.Grow(d.versions, n), slices.Grow(d.previous, n), slices.Grow(d.places[:0], n)
	for i := range e.Changes {
		d.versions = append(d.versions, entry.KeyValue{})
		kv, place := entry.ReadVersion(r, e.Changes[i].Key, &d.versions[len(d.versions)-1]), omitted
		if kv != nil && kv.Value.Large() {
			place = r.Byte()
		}
		if place == follows {
			*kv = *kv.WithValue(r.Take(kv.Value.Len()))
		} else if place > apart {
			r.Fail("a previous value is in no known place")
		}
		d.previous, d.places = append(d.previous, kv), append(d.places, place)
	}
	return slices.Clip(d.previous[first:])
}

// loadStored gives kv its value in the stored form, if that is apart.
func loadStored(kv *entry.KeyValue, values *Values) error {
	if !kv.NeedsLoading() {
		return nil
	}
	stored, err := values.Stored(kv)
	if err == nil {
		*kv = *kv.WithValue(stored)
	}
	return err
}

// loadPlain gives kv its plain value, whether that is apart or has come packed.
func (d *Decoder) loadPlain(kv *entry.KeyValue, values *Values) error {
	if err := loadStored(kv, values); err != nil || !kv.Value.Packed() {
		return err
	}
	start := d.makeRoom(kv)
	grown, err := kv.Value.AppendPlain(d.plain)
	if err == nil {
		d.plain, *kv = grown, *kv.WithValue(slices.Clip(grown[start:]))
	}
	return err
}

// makeRoom returns where in d.plain the value of kv will start. If that has to grow, the values so far stay where they are.
func (d *Decoder) makeRoom(kv *entry.KeyValue) int {
	d.unpacked += kv.Value.Len()
	if needed := kv.Value.Len(); cap(d.plain)-len(d.plain) < needed {
		d.plain = make([]byte, 0, max(needed, 2*cap(d.plain)))
	}
	return len(d.plain)
}

// loadPrevious loads what a change replaced, which is apart. successor is the change's plain value.
func (d *Decoder) loadPrevious(r entry.Record, i int, successor []byte, values *Values) error {
	kv := r.Previous[i]
	it, err := values.item(itemID{r.Revision, uint32(i)})
	if err != nil {
		return err
	}
	if !it.hasDifference() {
		if !values.Has(kv) {
			return nil
		}
		return d.loadPlain(kv, values)
	}
	difference, err := values.frames[it.frame].slice(it.difference, it.end)
	if err != nil {
		return err
	}
	start := d.makeRoom(kv)
	if d.plain, err = appendWhole(d.plain, difference, successor, kv.Value.Len()); err != nil {
		return err
	}
	whole := slices.Clip(d.plain[start:])
	if len(whole) != kv.Value.Len() || !kv.ValueID().Matches(whole) {
		return mismatch(kv)
	}
	*kv = *kv.WithValue(whole)
	return nil
}
