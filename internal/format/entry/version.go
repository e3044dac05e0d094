package entry

import (
	"reflect"
	"unsafe"
)

// A roomyVersion is a KeyValue, and an empty slice with room for its key and value. Most
// share an allocation, so the collector has one object to mark for each key, and a
// search finds the key's bytes beside the pointer to them.
type roomyVersion struct {
	kv   *KeyValue
	room []byte
}

// sizeStepBytes is the difference between one size of room and the next.
const sizeStepBytes = 32

func newVersion(bytes int) roomyVersion {
	if i := (bytes - 1) / sizeStepBytes; i < len(withRoom) {
		return withRoom[i]()
	}
	return roomyVersion{new(KeyValue), make([]byte, 0, bytes)}
}

var withRoom = [...]func() roomyVersion{
	newWith[[32]byte], newWith[[64]byte], newWith[[96]byte], newWith[[128]byte], newWith[[160]byte], newWith[[192]byte],
	newWith[[224]byte], newWith[[256]byte], newWith[[288]byte], newWith[[320]byte], newWith[[352]byte], newWith[[384]byte],
}

func newWith[Array any]() roomyVersion {
	both := new(struct {
		kv   KeyValue
		room Array
	})
	return roomyVersion{&both.kv, reflect.ValueOf(&both.room).Elem().Bytes()[:0]}
}

// newOpaqueVersion returns one that the collector takes for plain bytes, and so marks in a quarter of the time
// (journal/742-the-tail-was-the-collectors.md). It keeps nothing else alive. So it must point only into its
// own room, as fill has it, and must never be modified afterwards.
func newOpaqueVersion(bytes int) roomyVersion {
	const headerBytes = int(unsafe.Sizeof(KeyValue{}))
	both := make([]byte, headerBytes+bytes) // which at these sizes is aligned for any type
	return roomyVersion{(*KeyValue)(unsafe.Pointer(&both[0])), both[headerBytes:headerBytes]}
}

// fill returns a copy of kv that has a copy of value, which is its own or nil. It points to nothing but v's room.
func (v roomyVersion) fill(kv *KeyValue, value []byte) *KeyValue {
	own, both := v.kv, append(append(v.room, kv.Key...), value...)
	own.Key = both[:len(kv.Key):len(kv.Key)]
	if len(value) > 0 {
		own.Value.bytes = both[len(kv.Key):]
	}
	own.Value.size, own.Value.ordinal, own.Value.sum = kv.Value.size, kv.Value.ordinal, kv.Value.sum
	own.CreateRevision, own.ModRevision, own.Version, own.Lease = kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease
	return own
}
