// Package kvwire encodes a version of a key as etcd's mvccpb.KeyValue, without reflection or allocation.
package kvwire

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Field numbers of mvccpb.KeyValue.
const (
	kvKey            = 1
	kvCreateRevision = 2
	kvModRevision    = 3
	kvVersion        = 4
	kvValue          = 5
	kvLease          = 6
)

// Size returns the length of the encoding of kv, which may be nil or need loading.
func Size(kv *entry.KeyValue) int {
	if kv == nil {
		return 0
	}
	return SizeBytes(len(kv.Key)) + SizeInt(kv.CreateRevision) + SizeInt(kv.ModRevision) +
		SizeInt(kv.Version) + SizeBytes(kv.Value.Len()) + SizeInt(kv.Lease)
}

// Append stops just before a value that needs loading. Protobuf lets that field come last. The value must not be packed.
func Append(b []byte, kv *entry.KeyValue) []byte {
	b, gap := AppendWithGap(b, kv)
	if gap != nil {
		panic("kvwire: a value is encoded without being unpacked")
	}
	return b
}

// AppendWithGap is Append that leaves a gap for a packed value, which the caller must fill.
func AppendWithGap(b []byte, kv *entry.KeyValue) (_, gap []byte) {
	b = append(AppendLength(b, kvKey, len(kv.Key)), kv.Key...)
	b = AppendInt(b, kvCreateRevision, kv.CreateRevision)
	b = AppendInt(b, kvModRevision, kv.ModRevision)
	b = AppendInt(b, kvVersion, kv.Version)
	if kv.NeedsLoading() {
		return AppendLength(AppendInt(b, kvLease, kv.Lease), kvValue, kv.Value.Len()), nil
	}
	if b = AppendLength(b, kvValue, kv.Value.Len()); !kv.Value.Packed() {
		return AppendInt(append(b, kv.Value.Stored()...), kvLease, kv.Lease), nil
	}
	start, end := len(b), len(b)+kv.Value.Len()
	b = AppendInt(slices.Grow(b, kv.Value.Len())[:end], kvLease, kv.Lease)
	return b, b[start:end:end]
}

// RevisionBytes is what AppendRevision appends.
const RevisionBytes = 10

// AppendRevision appends a version that has nothing but a positive ModRevision. Protobuf lets a number be padded.
func AppendRevision(b []byte, revision int64) []byte {
	b = protowire.AppendTag(b, kvModRevision, protowire.VarintType)
	for range RevisionBytes - 2 {
		b, revision = append(b, byte(revision)|0x80), revision>>7
	}
	return append(b, byte(revision))
}

// As in proto3, the functions below leave out a zero or empty field. Their
// fields must be below 16, so that a tag takes one byte.

// SizeInt returns what AppendInt appends.
func SizeInt(v int64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(v))
}

// AppendInt appends a field that is a number.
func AppendInt(b []byte, field protowire.Number, v int64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, byte(protowire.EncodeTag(field, protowire.VarintType))), uint64(v))
}

// SizeBytes returns the length of a field that holds n bytes.
func SizeBytes(n int) int { return SizeInt(int64(n)) + n }

// AppendLength appends what comes before the n bytes of a field.
func AppendLength(b []byte, field protowire.Number, n int) []byte {
	if n == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, byte(protowire.EncodeTag(field, protowire.BytesType))), uint64(n))
}
