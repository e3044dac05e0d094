package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	h "promises/history"
)

// These loads run only during the faults that ask for them.

// patienceKey tells test/faults/cmd/relay to give a call up after so long, and to call it refused unless its outcome is unknown.
const patienceKey = "relay-patience"

// StreamLists reads all keys by RangeStream, on each connection, until ctx ends.
func (r *Recorder) StreamLists(ctx context.Context) {
	var readers sync.WaitGroup
	for i := range r.members() {
		readers.Go(func() {
			for sleep(ctx, 300*time.Millisecond) {
				op := getAll()
				op.Pieces = true
				if op.Then[0].Serializable = rand.IntN(4) == 0; rand.IntN(3) == 0 {
					op.Then[0].Limit = 1 + rand.Int64N(2000)
				}
				r.do(ctx, r.front(len(r.cfg.Proxies)+i), probeTimeout, op)
			}
		})
	}
	readers.Wait()
}

// rangeStream joins the pieces of a RangeStream. It takes them slowly, so that faults fall between them.
func rangeStream(ctx context.Context, kv pb.KVClient, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	whole := new(pb.RangeResponse)
	stream, err := kv.RangeStream(ctx, req)
	for err == nil {
		var piece *pb.RangeStreamResponse
		if piece, err = stream.Recv(); err == nil {
			proto.Merge(whole, piece.RangeResponse)
			sleep(ctx, 50*time.Millisecond)
		}
	}
	if err == io.EOF {
		return whole, nil
	}
	return nil, err
}

// ImpatientWrites has the relay give up on puts at all stages of their way, until ctx ends.
func (r *Recorder) ImpatientWrites(ctx context.Context) {
	var writers sync.WaitGroup
	for i := 0; sleep(ctx, blindEvery); i++ {
		patience := 1 + rand.Int64N(int64(10*time.Microsecond)<<rand.IntN(18))
		ctx := metadata.AppendToOutgoingContext(r.load.ctx, patienceKey, fmt.Sprint(patience, "ns"))
		writers.Go(func() { r.do(ctx, r.front(i), probeTimeout, plain(r.put(mainKey(i%groups)))) })
	}
	writers.Wait()
}

// Fill adds large values until the store is full, keeps it so while meanwhile runs, and deletes them.
func (r *Recorder) Fill(ctx context.Context, meanwhile func()) error {
	const most, size = 2000, 100 << 10
	keys := 0
	full := func() bool {
		keys++
		return r.do(ctx, r.front(keys), r.cfg.Timeout, plain(r.sizedPut(fmt.Sprint("f/", keys), size))).Err == rpctypes.ErrNoSpace.Error()
	}
	for !full() && ctx.Err() == nil {
		if keys == most {
			return errors.New("200 MB did not fill the store")
		}
	}
	filling, stop := context.WithCancel(ctx)
	var filler sync.WaitGroup
	filler.Go(func() {
		for sleep(filling, time.Second) {
			full()
		}
	})
	meanwhile()
	stop()
	filler.Wait()
	ctx, cancel := context.WithTimeout(ctx, r.cfg.Settle)
	defer cancel()
	if _, ok := r.insist(ctx, func() *h.Op { return plain(h.Step{Do: h.Delete, Key: "f/", End: "f0"}) }); !ok {
		return errors.New("what filled the store could not be deleted")
	}
	return nil
}

// Ballast adds 60 MB of large values while meanwhile runs, so that a snapshot takes many parts.
func (r *Recorder) Ballast(ctx context.Context, meanwhile func()) {
	for first := 0; first < 600; first += 10 {
		r.insist(ctx, func() *h.Op {
			op := &h.Op{Kind: h.Txn}
			for i := range 10 {
				op.Then = append(op.Then, r.sizedPut(fmt.Sprint("f/", first+i), 100<<10))
			}
			return op
		})
	}
	listing, stop := context.WithCancel(ctx)
	var listers sync.WaitGroup
	for i := range 2 * len(r.fronts()) {
		listers.Go(func() {
			for sleep(listing, rand.N(2*time.Second)) {
				r.do(listing, r.front(i), probeTimeout, plain(h.Step{Do: h.Get, Key: fmt.Sprint("f/", rand.IntN(600)), End: "f0", Limit: 1 + rand.Int64N(60)}))
			}
		})
	}
	meanwhile()
	stop()
	listers.Wait()
	ctx, cancel := context.WithTimeout(ctx, r.cfg.Settle)
	defer cancel()
	r.insist(ctx, func() *h.Op { return plain(h.Step{Do: h.Delete, Key: "f/", End: "f0"}) })
}

// Flood sends puts without waiting for answers, far faster than a small cluster decides them, until ctx ends.
func (r *Recorder) Flood(ctx context.Context) {
	const perBeat, beat, most = 200, 10 * time.Millisecond, 60_000
	room := make(chan struct{}, most)
	var writers sync.WaitGroup
	for sleep(ctx, beat) {
		for i := range min(perBeat, most-len(room)) {
			room <- struct{}{}
			writers.Go(func() {
				r.do(r.load.ctx, r.front(i), probeTimeout, plain(r.put(fmt.Sprint("f/", i))))
				<-room
			})
		}
	}
	writers.Wait()
}
