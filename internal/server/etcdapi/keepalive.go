package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// unansweredMax is how many keep-alives one stream reads ahead of its answers.
	unansweredMax = 16 << 10
	// keepAliveBytesMax is the length of a request that has nothing but an id.
	keepAliveBytesMax = 11
	// answerBytes has room for any answer.
	answerBytes = 80
)

// LeaseKeepAlive renews together all that a client has asked for since the last
// renewal began: one stream may carry thousands of leases.
//
// While all goes well its goroutines sleep. The connection's reader puts the requests in
// the node's next batch, and whoever has that batch's results writes the answers.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	k := &keepAlives{call: grpcserver.CallOf(ctx), arrived: make(chan struct{}, 1), unanswered: make(chan struct{}, unansweredMax)}
	k.holder = leaseHolder{server: s.Server, answer: func(r *pb.LeaseKeepAliveResponse) error {
		<-k.unanswered
		return stream.Send(r)
	}}
	k.call.Listen(k)
	go k.receive(stream) // ends with the stream, just after this call
	for {
		select {
		case <-k.arrived:
		case <-ctx.Done():
			return ctx.Err()
		}
		if over, err := k.renewWaiting(ctx); over {
			return err
		}
	}
}

// keepAlives are the requests of one stream, which are renewed one round at a time.
type keepAlives struct {
	call       *grpcserver.Call
	arrived    chan struct{} // there is something for the stream's goroutine
	unanswered chan struct{} // a token for each request

	// These belong to whoever has the round.
	holder     leaseHolder
	round      renewalRound
	endTurn    func() // gives back the client's turn at renewing
	answeredAt time.Time

	mu         sync.Mutex // guards the rest
	ids        []int64    // wait for the next round
	end        error
	inRound    bool
	handedOver bool // the round is for the stream's goroutine to finish
}

func (k *keepAlives) receive(stream pb.Lease_LeaseKeepAliveServer) {
	for {
		select {
		case k.unanswered <- struct{}{}:
		case <-stream.Context().Done():
			return
		}
		request, err := stream.Recv()
		k.mu.Lock()
		if k.end = err; err == nil {
			k.ids = append(k.ids, request.ID)
		}
		k.mu.Unlock()
		wait.Wake(k.arrived)
		if err != nil {
			return
		}
	}
}

// renewWaiting is the part of the stream's goroutine. It reports whether the stream is over, and why.
func (k *keepAlives) renewWaiting(ctx context.Context) (over bool, _ error) {
	var end error
	k.mu.Lock()
	mine := k.handedOver || !k.inRound
	if !k.inRound {
		k.round, k.ids, end = renewalRound{ids: k.ids}, nil, k.end
	}
	k.inRound, k.handedOver = true, false
	k.mu.Unlock()
	if !mine {
		return false, nil
	}
	if err := k.holder.finish(ctx, k.round); err != nil || errors.Is(end, io.EOF) {
		return true, err
	}
	if end == nil {
		k.endRound()
	}
	return end != nil, end
}

func (k *keepAlives) endRound() {
	k.round, k.answeredAt = renewalRound{}, time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.inRound = false; len(k.ids) > 0 || k.end != nil {
		wait.Wake(k.arrived)
	}
}

func (k *keepAlives) handOver() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.handedOver = true
	wait.Wake(k.arrived)
}

// Take implements grpcserver.Listener.
func (k *keepAlives) Take(message []byte) bool {
	var r pb.LeaseKeepAliveRequest
	if len(message) > keepAliveBytesMax || proto.Unmarshal(message, &r) != nil {
		return false
	}
	select {
	case k.unanswered <- struct{}{}:
	default:
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ids = append(k.ids, r.ID)
	return true
}

// Taken implements grpcserver.Listener. It begins a round, unless one is under way.
func (k *keepAlives) Taken() {
	k.mu.Lock()
	begins := !k.inRound && len(k.ids) > 0
	if begins {
		routine := !k.answeredAt.IsZero() && time.Since(k.answeredAt) >= routineAfter
		k.round, k.ids, k.inRound = renewalRound{ids: k.ids, routine: routine}, nil, true
	}
	k.mu.Unlock()
	if !begins {
		return
	}
	s := k.holder.server
	_, caller, err := s.authorize(k.call.Hurried(), anyUser)
	if err == nil {
		k.endTurn = k.call.Account().TryBegin(quota.Renewing, int64(len(k.round.ids)))
	}
	if err != nil || k.endTurn == nil {
		k.handOver()
		return
	}
	s.joinBatch(&k.round, caller, k.holder.margin(), k)
}

// answerAll answers the streams whose rounds were in one batch, with one write to each connection.
func answerAll(streams []*keepAlives) {
	space := make([]byte, 0, answerBytes)
	for _, k := range streams {
		k.endTurn()
		if k.answerWhole(space); len(k.round.ids) > 0 {
			k.handOver()
		} else {
			k.holder.took = time.Since(k.round.batch.sent)
			k.endRound()
		}
	}
	for _, k := range streams {
		k.call.Flush()
	}
}

// answerWhole takes the first leases off the round, for as long as they get their whole TTLs and nothing has to wait.
func (k *keepAlives) answerWhole(space []byte) {
	round := &k.round
	if round.batch.err != nil {
		return
	}
	answer := &pb.LeaseKeepAliveResponse{Header: k.holder.server.header(round.revision)}
	for _, r := range round.results() {
		ttl, whole := round.batch.trueTTL(r)
		answer.ID, answer.TTL = round.ids[0], ttl
		encoded, err := proto.MarshalOptions{}.MarshalAppend(space, answer)
		if r.Refusal != store.Accepted || !whole || err != nil || !k.call.TryWrite(encoded) {
			return
		}
		<-k.unanswered
		round.ids, round.first = round.ids[1:], round.first+1
	}
}
