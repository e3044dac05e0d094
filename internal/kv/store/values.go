package store

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A state has the size and the checksum of a large value, but not its bytes. A
// response gets them from a Loader, which may wait. A decision must not wait, so it
// gets them from its Operands, and is made again once those that it missed are loaded.

// A Loader replaces each of kvs that needs loading, or is packed, with a copy that has its plain value.
// The others, and any that are nil, stay as they are.
type Loader func(kvs []*entry.KeyValue) error

// Unpack is the Loader for versions that are loaded.
func Unpack(kvs []*entry.KeyValue) error {
	for i, kv := range kvs {
		plain, err := kv.Unpacked(nil)
		if err != nil {
			return err
		}
		kvs[i] = plain
	}
	return nil
}

// One returns kv, which may be nil, with its value.
func (load Loader) One(kv *entry.KeyValue) (*entry.KeyValue, error) {
	if kv == nil || kv.Value.IsPlain() {
		return kv, nil
	}
	kvs := []*entry.KeyValue{kv}
	err := load(kvs)
	return kvs[0], err
}

// OperandBytesMax bounds the large values that one transaction compares or puts
// again. The leader holds them all in memory while it decides.
const OperandBytesMax = 64 << 20

// unpackedBytesMax is how much a decision unpacks, beyond its first value: about a millisecond's work. It leaves the rest to a Loader.
const unpackedBytesMax = 1 << 20

// Operands are the large values that one command compares, or puts again for
// ignore_value. Most commands have none. The zero value knows no value.
//
// The body that a decision returns is good until its Operands are used again or Reset.
type Operands struct {
	// Find, if not nil, returns a value that is in memory. It must not wait.
	Find func(entry.ValueID) ([]byte, bool)
	// Loaded is what an earlier decision needed.
	Loaded []*entry.KeyValue
	// Ranges, if it is known, is from a Scan, and of the very state that decides.
	Ranges Ranges
	// Needed is set by a decision, to the versions that it used. Those that it had are
	// loaded, since Find may no longer have them once the rest are.
	Needed []*entry.KeyValue

	// decision is the memory of the last decision, which saves allocating it for each.
	decision decision
	unfolder Unfolder

	known    map[entry.ValueID]operand
	bytes    int64 // of those that the decision has used
	unpacked int64 // of those
	anyLacks bool
}

type operand struct {
	value []byte // in either form, or nil if it is missing
	used  bool
}

// A decision has room for the body of a write to one key.
type decision struct {
	draft   pendingTxn
	body    entry.Body
	change  [1]entry.KeyValue
	effects [64]byte
}

// Reset lets go of all that is large.
func (o *Operands) Reset() {
	o.Loaded, o.Ranges, o.Needed, o.known, o.decision = nil, RangesUnknown, nil, nil, decision{}
}

// begin readies o for a decision.
func (o *Operands) begin() {
	o.Needed, o.known, o.bytes, o.unpacked, o.anyLacks = nil, nil, 0, 0, false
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

// One returns kv with its plain value, or without one if that is missing. The decision then
// goes on as if each such compare held, to find all that it needs in few attempts.
func (o *Operands) One(kv *entry.KeyValue) (*entry.KeyValue, error) {
	if kv == nil || kv.Value.IsPlain() {
		return kv, nil
	}
	id := kv.ValueID()
	op := o.known[id]
	first := !op.used
	if first {
		if o.bytes += int64(id.Size); o.bytes > OperandBytesMax {
			return nil, TooLarge
		}
		if op.value == nil {
			op.value = o.find(kv)
		}
		op.value, op.used = o.unpack(id, op.value), true
		o.note(id, op)
	}
	if first {
		o.Needed = append(o.Needed, kv.WithValue(op.value))
	}
	if len(op.value) != int(id.Size) {
		o.anyLacks = true
		return kv.WithValue(nil), nil
	}
	return kv.WithValue(op.value), nil
}

// unpack returns a value's plain bytes if it can afford to, and otherwise stored.
func (o *Operands) unpack(id entry.ValueID, stored []byte) []byte {
	if stored == nil || len(stored) == int(id.Size) || o.unpacked >= unpackedBytesMax {
		return stored
	}
	o.unpacked += int64(id.Size)
	if plain, err := id.AppendPlain(nil, stored); err == nil {
		return plain
	}
	return stored // and the Loader will say what is wrong
}

// find returns kv's stored bytes, or nil.
func (o *Operands) find(kv *entry.KeyValue) []byte {
	if kv.Value.Loaded() {
		return kv.Value.Stored()
	}
	if o.Find != nil {
		if value, found := o.Find(kv.ValueID()); found {
			return value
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
