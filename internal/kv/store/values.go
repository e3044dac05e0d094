package store

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A state has the size and the checksum of a large value, but not its bytes. A response gets the
// bytes from a Loader, which may wait for a disk or the bucket. A decision must not wait, so it
// gets them from its Operands. If any are missing, the caller loads them and has the command
// decided again.

// A Loader replaces each element of kvs whose value is not loaded with a copy whose value is.
// Afterwards no value in kvs is packed. Nil elements are left alone.
type Loader func(kvs []*entry.KeyValue) error

// One returns kv, which may be nil, with its value.
func (load Loader) One(kv *entry.KeyValue) (*entry.KeyValue, error) {
	if !kv.NeedsLoading() {
		return kv, nil
	}
	kvs := []*entry.KeyValue{kv}
	err := load(kvs)
	return kvs[0], err
}

// OperandBytesMax bounds the large values that one transaction compares or puts
// again. The leader holds them all in memory while it decides.
const OperandBytesMax = 64 << 20

// unpackedBytesMax bounds the values that one decision decompresses, unless there is only one.
// That much takes about half a millisecond. Further values count as missing, so that a Loader
// decompresses them outside the step.
const unpackedBytesMax = 1 << 20

// Operands are the large values that one command compares, or puts again for
// ignore_value. Most commands have none. The zero value knows no value.
type Operands struct {
	// Find, if not nil, returns the stored form of a value that is in memory. It must not wait.
	Find func(entry.ValueID) ([]byte, bool)
	// Loaded is the Needed of an earlier decision on the same command, after it has been loaded.
	Loaded []*entry.KeyValue
	// Needed is set by a decision to the versions whose values it used or missed. The values that
	// it found are included, because Find may have lost them by the time that the others are
	// loaded.
	Needed []*entry.KeyValue

	known      map[entry.ValueID]operand
	bytes      int64 // the size of the values that the decision has asked for
	unpacked   int   // the size of the values that it has decompressed
	anyMissing bool
}

type operand struct {
	value []byte // its stored form, or nil if it is missing
	used  bool
}

// begin readies o for a decision.
func (o *Operands) begin() {
	*o = Operands{Find: o.Find, Loaded: o.Loaded}
	for _, kv := range o.Loaded {
		o.note(kv.ValueID(), operand{value: kv.Value.Stored()})
	}
}

func (o *Operands) note(id entry.ValueID, op operand) {
	if o.known == nil {
		o.known = map[entry.ValueID]operand{}
	}
	o.known[id] = op
}

// load returns kv with its value, or unchanged if the value is missing. The decision then goes on
// as if the compare had held, so that few attempts are enough to find all the values that it
// needs.
func (o *Operands) load(kv *entry.KeyValue) (*entry.KeyValue, error) {
	if !kv.NeedsLoading() {
		return kv, nil
	}
	id := kv.ValueID()
	op := o.known[id]
	first := !op.used
	if first {
		o.bytes += int64(id.Size)
		if o.bytes > OperandBytesMax {
			return nil, TooLarge
		}
		if op.value == nil {
			op.value = o.find(id)
		}
		if o.mayUnpack(id, op.value) {
			op.value = id.AppendPlain(nil, op.value)
		}
		op.used = true
		o.note(id, op)
		o.Needed = append(o.Needed, kv.WithValue(op.value))
	}
	if len(op.value) < kv.Value.Len() {
		o.anyMissing = true
		return kv, nil
	}
	return kv.WithValue(op.value), nil
}

// mayUnpack reports whether a value is packed and fits within unpackedBytesMax. If so, it counts
// the value.
func (o *Operands) mayUnpack(id entry.ValueID, stored []byte) bool {
	size := int(id.Size)
	if stored == nil || len(stored) == size || o.unpacked > 0 && o.unpacked+size > unpackedBytesMax {
		return false
	}
	o.unpacked += size
	return true
}

func (o *Operands) find(id entry.ValueID) []byte {
	if o.Find != nil {
		if stored, found := o.Find(id); found {
			return stored
		}
	}
	return nil
}

// UnloadedBytes returns the size of the values that a Loader would add to kvs.
func UnloadedBytes(kvs []*entry.KeyValue) (bytes int64) {
	for _, kv := range kvs {
		if kv.NeedsLoading() {
			bytes += int64(kv.Value.Len())
		}
	}
	return bytes
}

// DecideLoading is Decide for a caller that can wait for values.
func (s *State) DecideLoading(p Proposal, now entry.Stamp, load Loader) (Result, *entry.Body, error) {
	var operands Operands
	for {
		v, body := s.DecideWithin(Quota{}, &operands, p, now)
		if v.Refusal != ValuesMissing {
			return v, body, nil
		}
		operands.Loaded = operands.Needed
		if err := load(operands.Loaded); err != nil {
			return Result{}, nil, err
		}
	}
}
