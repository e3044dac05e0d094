package failover

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// A brittleConn breaks, with a chance of one in odds, partway through each read and write.
type brittleConn struct {
	net.Conn
	odds int
}

func (c brittleConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil && rand.N(c.odds) == 0 {
		c.Close()
		return rand.N(n + 1), net.ErrClosed
	}
	return n, err
}

func (c brittleConn) Write(p []byte) (int, error) {
	if rand.N(c.odds) == 0 {
		n, _ := c.Conn.Write(p[:rand.N(len(p)+1)])
		// The headers of new streams are left waiting, and the reader learns of the break later.
		hesitate()
		time.AfterFunc(rand.N(2*time.Millisecond), func() { c.Close() })
		return n, net.ErrClosed
	}
	return c.Conn.Write(p)
}

// hesitate widens the gap between two steps, into which a break may fall.
func hesitate() { time.Sleep(rand.N(time.Millisecond)) }

// A hesitantStream hesitates before each request.
type hesitantStream struct{ grpc.ClientStream }

func (s hesitantStream) SendMsg(m any) error {
	hesitate()
	return s.ClientStream.SendMsg(m)
}

func openHesitant(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	return hesitantStream{stream}, err
}

// dialThrough returns another connection to the rig's servers, which has its sockets wrapped.
func (r *rig) dialThrough(wrap func(net.Conn) net.Conn, onRetry func(method string)) *grpc.ClientConn {
	var endpoints []string
	for _, s := range r.servers {
		endpoints = append(endpoints, s.relay.address)
	}
	retrier := &Retrier{Patience: time.Minute, OnRetry: onRetry, Unknown: func(_ string, cause error) error { return cause }}
	conn, err := retrier.dial(endpoints, 0, nil, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, Multiplier: 1, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Minute}),
		grpc.WithReadBufferSize(256<<10), grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithChainStreamInterceptor(openHesitant),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return wrap(socket), err
		}))
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	return conn
}

// A trippingConn hands itself to the test in the middle of writing the word "trip", and then fails.
type trippingConn struct {
	net.Conn
	tripped chan net.Conn
}

func (c trippingConn) Write(p []byte) (int, error) {
	if !bytes.Contains(p, []byte("trip")) {
		return c.Conn.Write(p)
	}
	c.tripped <- c.Conn
	<-c.tripped
	return 0, net.ErrClosed
}

// Left to itself, gRPC would open such a stream again with the first of its requests alone.
func TestAStreamWhoseHeadersNeverLeftKeepsAllItsWatches(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	tripped := make(chan net.Conn)
	client := pb.NewWatchClient(r.dialThrough(func(socket net.Conn) net.Conn { return trippingConn{socket, tripped} }, nil))
	open := func() watchStream {
		stream, err := client.Watch(r.ctx)
		r.must(err)
		return watchStream{r, stream}
	}
	open().create(&pb.WatchCreateRequest{Key: []byte("trip")}) // it is never read, and so never resumed
	socket := <-tripped
	open() // gRPC finds the failure as it writes the headers of this one
	w := open()
	tripped <- nil
	time.AfterFunc(20*time.Millisecond, func() { socket.Close() }) // only then does the reader learn of it
	for range 3 {
		w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	}
	for id := range int64(3) {
		if response := w.next(); !response.Created || response.WatchId != id {
			t.Fatalf("watch %d got %v", id, response)
		}
	}
}

// A caller uses one stream from beginning to end, and checks every answer. Its number
// is its own, and is also the id of a key lease.
type caller func(ctx context.Context, conn *grpc.ClientConn, number int64) error

// Many callers share a connection, so each break finds their streams at many different points.
// They go on until their kind of stream has been resumed the given number of times.
func TestEveryKindOfStreamIsExactThroughThousandsOfBreaks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for method, c := range map[string]struct {
		callers, odds, breaks int
		prepare               func(*rig) caller
	}{
		pb.Watch_Watch_FullMethodName:                 {100, 15, 3000, watching},
		pb.Lease_LeaseKeepAlive_FullMethodName:        {100, 15, 3000, renewing},
		pb.KV_RangeStream_FullMethodName:              {30, 40, 500, ranging},
		pb.Maintenance_Snapshot_FullMethodName:        {50, 15, 1000, saving},
		v3electionpb.Election_Observe_FullMethodName:  {100, 15, 1500, observing},
		v3electionpb.Election_Campaign_FullMethodName: {100, 15, 1500, campaigning},
		v3lockpb.Lock_Lock_FullMethodName:             {100, 15, 1500, locking},
	} {
		t.Run(method, func(t *testing.T) {
			r := newRig(t, etcdapi.Options{})
			var breaks atomic.Int64
			conn := r.dialThrough(func(socket net.Conn) net.Conn { return brittleConn{socket, c.odds} }, func(retried string) {
				if retried == method {
					breaks.Add(1)
				}
			})
			call := c.prepare(r)
			var callers sync.WaitGroup
			for number := range int64(c.callers) {
				r.commit(store.Command{Kind: store.KindGrant, Lease: number + 1, TTL: 60 + number + 1})
				callers.Go(func() {
					for breaks.Load() < int64(c.breaks) && !t.Failed() {
						ctx, cancel := context.WithCancel(r.ctx)
						if err := call(ctx, conn, number+1); err != nil {
							t.Errorf("caller %d, after %d breaks: %v", number+1, breaks.Load(), err)
						}
						cancel()
					}
				})
			}
			callers.Wait()
		})
	}
}

// watching has three watches on a stream. It changes their keys, and then cancels them.
func watching(r *rig) caller {
	return func(ctx context.Context, conn *grpc.ClientConn, number int64) error {
		const watches, rounds = 3, 3
		stream, err := pb.NewWatchClient(conn).Watch(ctx)
		if err != nil {
			return err
		}
		// Each watch is owed its own responses in order, but they may come between another's.
		var owed [watches][]string
		expect := func() error {
			for range watches {
				response, err := stream.Recv()
				if err != nil {
					return fmt.Errorf("while owed %q: %w", owed, err)
				}
				got := fmt.Sprint(response.Created, response.Canceled)
				for _, event := range response.Events {
					got += fmt.Sprint(" ", event.Kv.ModRevision)
				}
				id := response.WatchId
				if id < 0 || id >= watches || !slices.Equal(owed[id], []string{got}) {
					return fmt.Errorf("while owed %q, got %v", owed, response)
				}
				owed[id] = nil
			}
			return nil
		}
		for round := range 1 + rounds + 1 {
			for id := range int64(watches) {
				switch key := fmt.Sprint(number, "/", id); round {
				case 0:
					owed[id], err = []string{"true false"}, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte(key)}))
				case 1 + rounds:
					owed[id], err = []string{"false true"}, stream.Send(cancelRequest(id))
				default:
					owed[id] = []string{fmt.Sprint("false false ", r.put(key, nil))}
				}
				if err != nil {
					return err
				}
			}
			if err := expect(); err != nil {
				return err
			}
		}
		return nil
	}
}

// renewing asks for its own key lease and for some that don't exist, and closes its side.
func renewing(*rig) caller {
	return func(ctx context.Context, conn *grpc.ClientConn, number int64) error {
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		want := [][2]int64{{-1, 0}, {number, 60 + number}, {-2, 0}, {-3, 0}, {number, 60 + number}}
		for _, renewal := range want {
			err = errors.Join(err, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewal[0]}))
		}
		var got [][2]int64
		err = errors.Join(err, stream.CloseSend(), drain(stream, func(response *pb.LeaseKeepAliveResponse) {
			got = append(got, [2]int64{response.ID, response.TTL})
		}))
		if err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("got %v", got)
		}
		return err
	}
}

// ranging reads two parts. The second has a key that changes all the time, and so shows its revision.
func ranging(r *rig) caller {
	r.put("key0", make([]byte, 1<<20))
	r.put("key1", nil)
	return func(ctx context.Context, conn *grpc.ClientConn, _ int64) error {
		before := r.put("key2", nil)
		stream, err := pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")})
		if err != nil {
			return err
		}
		var keys string
		var last *pb.RangeResponse
		if err := drain(stream, func(message *pb.RangeStreamResponse) {
			last = message.RangeResponse
			for _, kv := range last.Kvs {
				keys += string(kv.Key)
			}
		}); err != nil {
			return err
		}
		// Only puts of that key make revisions.
		if keys != "key0key1key2" || last.Count != 3 || last.Header.Revision < before || last.Kvs[len(last.Kvs)-1].ModRevision != last.Header.Revision {
			return fmt.Errorf("after revision %d, got %s and a count of %d at revision %d", before, keys, last.Count, last.Header.Revision)
		}
		return nil
	}
}

// saving gets a whole snapshot, which ends with its own digest, or is told that one has
// broken off, or that the node is saving another.
func saving(*rig) caller {
	return func(ctx context.Context, conn *grpc.ClientConn, _ int64) error {
		stream, err := pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})
		if err != nil {
			return err
		}
		var file []byte
		switch err := drain(stream, func(response *pb.SnapshotResponse) { file = append(file, response.Blob...) }); {
		case len(file) > 0 && status.Code(err) == codes.Unavailable, len(file) == 0 && status.Code(err) == codes.ResourceExhausted:
			return nil
		case err != nil:
			return err
		}
		if digest := sha256.Sum256(file[:max(0, len(file)-sha256.Size)]); !bytes.HasSuffix(file, digest[:]) {
			return fmt.Errorf("the %d bytes do not end with their digest", len(file))
		}
		return nil
	}
}

// observing waits for each proclamation before it makes the next, so it may miss none.
func observing(r *rig) caller {
	return func(ctx context.Context, conn *grpc.ClientConn, number int64) error {
		stream, err := v3electionpb.NewElectionClient(conn).Observe(ctx, &v3electionpb.LeaderRequest{Name: fmt.Append(nil, number)})
		if err != nil {
			return err
		}
		key := fmt.Sprint(number, "/winner")
		defer r.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}))
		for range 5 {
			revision := r.put(key, nil)
			if response, err := stream.Recv(); err != nil || response.Kv.ModRevision != revision {
				return fmt.Errorf("while owed revision %d, got %v, %w", revision, response, err)
			}
		}
		return nil
	}
}

func locking(r *rig) caller {
	return contending(r, func(ctx context.Context, conn *grpc.ClientConn, name []byte, lease int64) ([]byte, error) {
		response, err := v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: name, Lease: lease})
		return response.GetKey(), err
	})
}

func campaigning(r *rig) caller {
	return contending(r, func(ctx context.Context, conn *grpc.ClientConn, name []byte, lease int64) ([]byte, error) {
		response, err := v3electionpb.NewElectionClient(conn).Campaign(ctx, &v3electionpb.CampaignRequest{Name: name, Lease: lease})
		return response.GetLeader().GetKey(), err
	})
}

// contending has two callers to each queue. The one that is told that it is first must be
// so until it leaves, and no earlier copy of its call may bring its key back afterwards.
func contending(r *rig, take func(ctx context.Context, conn *grpc.ClientConn, name []byte, lease int64) (key []byte, _ error)) caller {
	return func(ctx context.Context, conn *grpc.ClientConn, number int64) error {
		name := fmt.Append(nil, number/2)
		own := fmt.Appendf(nil, "%s/%x", name, number)
		if r.store.History.Current().Get(own) != nil {
			return fmt.Errorf("%s has come back", own)
		}
		key, err := take(ctx, conn, name, number)
		if err != nil {
			return err
		}
		first, err := v3electionpb.NewElectionClient(conn).Leader(ctx, &v3electionpb.LeaderRequest{Name: name})
		if err != nil || !bytes.Equal(key, own) || !bytes.Equal(first.Kv.Key, own) {
			return fmt.Errorf("%s was given %s, and then the first was %v, %w", own, key, first, err)
		}
		_, err = v3lockpb.NewLockClient(conn).Unlock(ctx, &v3lockpb.UnlockRequest{Key: key})
		return err
	}
}
