package watch

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/entry"
)

// An Event is one change as it goes on the wire: an element of the events field
// of etcd's WatchResponse, with its tag and length. Every watcher that gets the
// change shares the same bytes, which must not be modified.
//
// An Event is a copy, so that one which waits for a slow client keeps alive only
// what it is charged for, and not the block of history that it came from. Its
// holders are counted, gRPC among them, so that its memory can be used again: a
// storm would otherwise make gigabytes of garbage a second. A holder that never
// calls Free only leaves it to the collector.
type Event = mem.Buffer

// pooledBytesMax is the size of the largest events whose memory is used again.
const pooledBytesMax = 256 << 10

// eventPool's sizes are a quarter apart, which is the most that an event wastes.
var eventPool = func() mem.BufferPool {
	var sizes []int
	for size := pooledBytesMax; !mem.IsBelowBufferPoolingThreshold(size); size -= size / 5 {
		sizes = append(sizes, size)
	}
	return mem.NewTieredBufferPool(sizes...)
}()

func free(events []Event) { mem.BufferSlice(events).Free() }

// Field numbers of etcdserverpb.WatchResponse, mvccpb.Event and mvccpb.KeyValue.
const (
	responseEvents = 11

	eventType   = 1
	eventKV     = 2
	eventPrevKV = 3

	kvKey            = 1
	kvCreateRevision = 2
	kvModRevision    = 3
	kvVersion        = 4
	kvValue          = 5
	kvLease          = 6
)

// encodeEvent encodes the change to kv. The previous version may be nil.
func encodeEvent(kv, previous *entry.KeyValue) Event {
	var deleted int64
	if kv.Deleted() {
		deleted = 1
	}
	kvSize, previousSize := sizeKeyValue(kv), sizeKeyValue(previous)
	size := sizeInt(deleted) + sizeBytes(kvSize) + sizeBytes(previousSize)

	encode := func(b []byte) []byte {
		b = appendInt(appendLength(b, responseEvents, size), eventType, deleted)
		b = appendKeyValue(appendLength(b, eventKV, kvSize), kv)
		if previous != nil {
			b = appendKeyValue(appendLength(b, eventPrevKV, previousSize), previous)
		}
		return b
	}
	total := sizeBytes(size)
	if mem.IsBelowBufferPoolingThreshold(total) || total > pooledBytesMax {
		return mem.SliceBuffer(encode(make([]byte, 0, total)))
	}
	buffer := eventPool.Get(total)
	*buffer = encode((*buffer)[:0])
	return mem.NewBuffer(buffer, eventPool)
}

func sizeKeyValue(kv *entry.KeyValue) int {
	if kv == nil {
		return 0
	}
	return sizeBytes(len(kv.Key)) + sizeInt(kv.CreateRevision) + sizeInt(kv.ModRevision) +
		sizeInt(kv.Version) + sizeBytes(len(kv.Value)) + sizeInt(kv.Lease)
}

func appendKeyValue(b []byte, kv *entry.KeyValue) []byte {
	b = append(appendLength(b, kvKey, len(kv.Key)), kv.Key...)
	b = appendInt(b, kvCreateRevision, kv.CreateRevision)
	b = appendInt(b, kvModRevision, kv.ModRevision)
	b = appendInt(b, kvVersion, kv.Version)
	b = append(appendLength(b, kvValue, len(kv.Value)), kv.Value...)
	return appendInt(b, kvLease, kv.Lease)
}

// As in proto3, the functions below leave out a zero or empty field. All the
// tags above take one byte.

func sizeInt(v int64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(v))
}

func appendInt(b []byte, field protowire.Number, v int64) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(v))
}

func sizeBytes(n int) int { return sizeInt(int64(n)) + n }

func appendLength(b []byte, field protowire.Number, n int) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(n))
}
