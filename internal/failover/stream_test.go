package failover

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

const paddingBytes = 512 << 10

// padded gives a message a large field that nobody knows.
func padded[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, paddingBytes)))
	return m
}

// The answers are so small that flow control would let thousands of these requests pile up.
func TestACallerThatReadsNoAnswersIsMadeToWait(t *testing.T) {
	const requests = 4 * backlogBytesMax / paddingBytes
	emptyRange := &pb.WatchCreateRequest{Key: append([]byte("b"), make([]byte, paddingBytes)...), RangeEnd: []byte("a")}
	for method, c := range map[string]struct{ request, response proto.Message }{
		pb.Watch_Watch_FullMethodName:          {createRequest(emptyRange), new(pb.WatchResponse)},
		pb.Lease_LeaseKeepAlive_FullMethodName: {padded(&pb.LeaseKeepAliveRequest{ID: 1}), new(pb.LeaseKeepAliveResponse)},
	} {
		t.Run(method, func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			open := func() grpc.ClientStream {
				stream, err := r.conn.NewStream(r.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
				r.must(err)
				return stream
			}
			send := func(stream grpc.ClientStream) (sent int) {
				for sent < requests && stream.SendMsg(c.request) == nil {
					sent++
				}
				return sent
			}
			unread := open()
			defer time.AfterFunc(time.Second, unread.(*stream).end).Stop()
			if sent := send(unread); sent > requests/2 {
				t.Errorf("the stream took %d requests, and no answer was read", sent)
			}

			read := open()
			go send(read)
			for range requests {
				r.must(read.RecvMsg(c.response))
			}
		})
	}
}

// A node charges a watch for its keys alone.
func TestAWatchKeepsOnlyWhatItTakesToResumeIt(t *testing.T) {
	p := newWatchPosition(false)
	p.send(createRequest(padded(&pb.WatchCreateRequest{Key: []byte("key"), Filters: make([]pb.WatchCreateRequest_FilterType, paddingBytes)})))
	if _, err := p.receive(&pb.WatchResponse{Created: true}); err != nil {
		t.Fatal(err)
	}
	kept := p.watches[0].request
	if proto.Size(kept) > 100 || cap(kept.Filters) > 100 || len(kept.Filters) != 1 || kept.Filters[0] != pb.WatchCreateRequest_NOPUT {
		t.Errorf("it keeps %d bytes, and %d filters", proto.Size(kept), len(kept.Filters))
	}
}
