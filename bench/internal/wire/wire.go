// Package wire speaks gRPC at the least cost, so that the generator is not the limit. It sends watch
// responses already encoded, receives them straight from the socket, and parses them in place. It also makes unary calls.
package wire

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// Encoded is a message to send that is encoded already, in pieces.
type Encoded [][]byte

// A Sink receives a message's bytes, which are valid only during the call.
type Sink func(message []byte)

// Codec is gRPC's protobuf codec, except that it also sends Encoded and receives into a Sink.
var Codec encoding.CodecV2 = codec{encoding.GetCodecV2(proto.Name)}

type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	pieces, ok := v.(Encoded)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	out := make(mem.BufferSlice, len(pieces))
	for i, piece := range pieces {
		out[i] = mem.SliceBuffer(piece)
	}
	return out, nil
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	sink, ok := v.(Sink)
	if !ok {
		return c.CodecV2.Unmarshal(data, v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	sink(whole.ReadOnlyData())
	return nil
}

// A WatchResponse holds the parts of etcd's message that the checker needs.
// Its slices point into the bytes that it was parsed from.
type WatchResponse struct {
	WatchID           int64
	Created, Canceled bool
	Events            []Event

	malformed bool
}

// An Event is one change. Previous is zero unless the server sent it.
type Event struct {
	Delete            bool
	Current, Previous KeyValue
}

// A KeyValue is a key as one write left it.
type KeyValue struct {
	Key, Value []byte
	Revision   int64
}

// Fill makes r the same as a response that is decoded already.
func (r *WatchResponse) Fill(whole *pb.WatchResponse) {
	keyValue := func(kv *mvccpb.KeyValue) KeyValue { return KeyValue{kv.GetKey(), kv.GetValue(), kv.GetModRevision()} }
	*r = WatchResponse{WatchID: whole.WatchId, Created: whole.Created, Canceled: whole.Canceled, Events: r.Events[:0]}
	for _, e := range whole.Events {
		r.Events = append(r.Events, Event{e.Type == mvccpb.DELETE, keyValue(e.Kv), keyValue(e.PrevKv)})
	}
}

// Field numbers in etcd's rpc.proto and kv.proto.
const (
	responseWatchID, responseCreated, responseCanceled, responseEvents = 2, 3, 4, 11
	eventType, eventKV, eventPrevKV                                    = 1, 2, 3
	kvKey, kvModRevision, kvValue                                      = 1, 3, 5
)

// AppendWatchID appends the start of a watch response, which events may follow.
func AppendWatchID(b []byte, id int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, responseWatchID, protowire.VarintType), uint64(id))
}

// Parse replaces r with the message in b, reusing its memory.
func (r *WatchResponse) Parse(b []byte) error {
	*r = WatchResponse{Events: r.Events[:0]}
	for f := (fields{rest: b, malformed: &r.malformed}); f.next(); {
		switch f.number {
		case responseWatchID:
			r.WatchID = f.integer
		case responseCreated:
			r.Created = f.integer != 0
		case responseCanceled:
			r.Canceled = f.integer != 0
		case responseEvents:
			r.Events = append(r.Events, parseEvent(f.inner()))
		}
	}
	if r.malformed {
		return errors.New("malformed watch response")
	}
	return nil
}

func parseEvent(f fields) (e Event) {
	for f.next() {
		switch f.number {
		case eventType:
			e.Delete = f.integer != 0
		case eventKV:
			e.Current = parseKeyValue(f.inner())
		case eventPrevKV:
			e.Previous = parseKeyValue(f.inner())
		}
	}
	return e
}

func parseKeyValue(f fields) (kv KeyValue) {
	for f.next() {
		switch f.number {
		case kvKey:
			kv.Key = f.bytes
		case kvModRevision:
			kv.Revision = f.integer
		case kvValue:
			kv.Value = f.bytes
		}
	}
	return kv
}

// fields steps through a protobuf message.
type fields struct {
	rest      []byte
	malformed *bool

	number  protowire.Number
	integer int64
	bytes   []byte
}

func (f *fields) inner() fields { return fields{rest: f.bytes, malformed: f.malformed} }

func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	number, kind, n := protowire.ConsumeTag(f.rest)
	if n >= 0 {
		f.number, f.integer, f.bytes, f.rest = number, 0, nil, f.rest[n:]
		switch kind {
		case protowire.VarintType:
			var v uint64
			v, n = protowire.ConsumeVarint(f.rest)
			f.integer = int64(v)
		case protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(f.rest)
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
		}
	}
	if n < 0 {
		*f.malformed = true
		return false
	}
	f.rest = f.rest[n:]
	return true
}
