package wire

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

func TestAnEntryLeadsToTheRequestThatHasItsValue(t *testing.T) {
	var finder ValueFinder
	var subjects []uint64
	for i, size := range []int{100, 5000} {
		value := bytes.Repeat([]byte{'v'}, size)
		p := store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k"), Value: value}), ID: store.RequestID{Nonce: [16]byte{1, byte(i)}, Since: 1}}
		request := &replica.Request{Epoch: 300, Serial: 1 << 60, Age: 5000, Proposal: &p}
		_, body := store.Empty().Decide(p, entry.Stamp{})
		frame := Encode(request)[0]
		subject, values := finder.Find(entry.Next(entry.Origin, 1, entry.Stamp{}, *body).Bytes())
		if !Quotable(request) || subject == 0 || subject != Subject(frame) || slices.Contains(subjects, subject) {
			t.Errorf("the entry is about %x, and its request about %x", subject, Subject(frame))
		}
		if subjects = append(subjects, subject); len(values) != 1 || !bytes.Equal(values[0].Bytes, value) || !bytes.Contains(frame, value) {
			t.Errorf("a value of %d bytes was not found in both", size)
		}
	}
	for _, empty := range messages {
		if subject, _ := finder.Find(Encode(fill(empty(), -1))[0]); subject != 0 {
			t.Errorf("%T passes for an entry", empty())
		}
	}
}

func TestAPackedValueIsFoundInItsRequestAndItsEntry(t *testing.T) {
	value := bytes.Repeat([]byte("value "), 1000)
	c := store.Put(&pb.PutRequest{Key: []byte("k"), Value: value})
	p := store.Proposal{Command: c.Packed(new([]byte)), ID: store.RequestID{Nonce: [16]byte{1}, Since: 1}}
	_, body := store.Empty().Decide(p, entry.Stamp{})
	for _, frame := range [][]byte{Encode(&replica.Request{Proposal: &p})[0], entry.Next(entry.Origin, 1, entry.Stamp{}, *body).Bytes()} {
		if _, parts := new(ValueFinder).Find(frame); len(parts) != 1 || !parts[0].Dense || !bytes.Equal(parts[0].Bytes, entry.AppendPacked(nil, value)) {
			t.Errorf("a frame of %d bytes has %v", len(frame), parts)
		}
	}
}
