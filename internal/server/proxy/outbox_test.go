package proxy_test

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// startSmall returns a client of a node, and a connection with narrow windows to its proxy, which has so much memory for streams.
func startSmall(t *testing.T, bytes int64) (*clientv3.Client, *grpc.ClientConn) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	return dial(t, clientv3.Config{}, address), dialSmall(t, address, frontend.Options{Limits: quota.Limits{quota.Bytes: bytes}})
}

func dialSmall(t *testing.T, node string, o frontend.Options) *grpc.ClientConn {
	return dialNarrow(t, start(t, proxy.Config{Endpoints: []string{node}, API: o}))
}

func dialNarrow(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func createRequest(r *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}
}

func openWatch(t *testing.T, conn *grpc.ClientConn, r *pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(conn).Watch(t.Context())
	must(t, err)
	must(t, stream.Send(createRequest(r)))
	_, err = stream.Recv()
	must(t, err)
	return stream
}

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// requireLittleGrowth watches the heap for a while. A slow machine can only make it pass. Such a test must not be parallel.
func requireLittleGrowth(t *testing.T, before, most int64) {
	var grown int64
	for began := time.Now(); time.Since(began) < 2*time.Second || grown > most && time.Since(began) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
		grown = liveBytes() - before
	}
	if t.Logf("the heap has grown by %d MiB", grown>>20); grown > most {
		t.Errorf("that is over %d MiB", most>>20)
	}
}

func TestWatchesThatAreNotReadStayWithinTheProxysLimit(t *testing.T) {
	writer, conn := startSmall(t, 8<<20)
	for range 100 {
		openWatch(t, conn, &pb.WatchCreateRequest{Key: key})
	}
	before := liveBytes()
	for range 2 {
		_, err := writer.Put(t.Context(), string(key), strings.Repeat("x", 1<<20))
		must(t, err)
	}
	requireLittleGrowth(t, before, 100<<20)
}

func TestJSONWatchesThatAreNotReadStayWithinTheProxysLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	writer, conn := startSmall(t, 8<<20)
	browser := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	browser.Protocols.SetUnencryptedHTTP2(true)
	defer browser.CloseIdleConnections()
	var all []*bufio.Reader
	for range 40 {
		body := fmt.Sprintf(`{"create_request":{"key":%q}}`, base64.StdEncoding.EncodeToString(key))
		response, err := (&http.Client{Transport: browser}).Post("http://"+conn.Target()+"/v3/watch", "", strings.NewReader(body))
		must(t, err)
		defer response.Body.Close()
		all = append(all, bufio.NewReader(response.Body))
		_, err = all[len(all)-1].ReadString('\n')
		must(t, err)
	}
	before := liveBytes()
	_, err := writer.Put(t.Context(), string(key), strings.Repeat("x", 1<<20))
	must(t, err)
	requireLittleGrowth(t, before, 45<<20)
}

// At a node the write's response would wait its turn.
func TestAWriteIsAnsweredThoughItsNeighboursListsHaveYetToBeRead(t *testing.T) {
	c := crowd(t)
	c.leaveUnread(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
	if _, err := pb.NewKVClient(c.conn).Put(t.Context(), &pb.PutRequest{Key: key, PrevKv: true}); err != nil {
		t.Errorf("the write got %v", err)
	}
}

func TestRequestsWhoseAnswersAreNotReadStayWithinTheProxysLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	writer, conn := startSmall(t, 8<<20)
	var streams []pb.Watch_WatchClient
	for range 20 {
		streams = append(streams, openWatch(t, conn, &pb.WatchCreateRequest{Key: key}))
	}
	_, err := writer.Put(t.Context(), string(key), strings.Repeat("x", 100<<10))
	must(t, err)
	before := liveBytes()
	padded := createRequest(&pb.WatchCreateRequest{Key: key, Filters: make([]pb.WatchCreateRequest_FilterType, 500<<10)})
	for _, stream := range streams {
		for range 4 {
			_ = stream.Send(padded) // the proxy may refuse it
			time.Sleep(5 * time.Millisecond)
		}
	}
	requireLittleGrowth(t, before, 50<<20)
}

// The proxy has room for only one of these responses at a time, so every stream is shed again and again.
func TestStreamsThatTakeTurnsAtTheProxysMemoryMissNothing(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 6, 400 << 10
	writer, conn := startSmall(t, 1<<20)
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := range 4 {
		stream := openWatch(t, conn, &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: i%2 == 0})
		readers.Go(func() {
			for seen := 0; seen < 2*keys; {
				response, err := stream.Recv()
				if err != nil || len(response.Events) == 0 {
					t.Errorf("after %d events a watch got %v, %v", seen, response, err)
					return
				}
				for _, e := range response.Events {
					if want := fmt.Sprint("k", seen%keys); string(e.Kv.Key) != want || len(e.Kv.Value)+len(e.PrevKv.GetValue()) != valueBytes {
						t.Errorf("event %d is of %s", seen, e.Kv.Key)
					}
					seen++
				}
			}
		})
	}
	for i := range keys {
		_, err := writer.Put(t.Context(), fmt.Sprint("k", i), strings.Repeat("x", valueBytes))
		must(t, err)
	}
	list, err := pb.NewKVClient(conn).RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	must(t, err)
	for seen := 0; seen < keys; {
		part, err := list.Recv()
		must(t, err)
		for _, kv := range part.RangeResponse.Kvs {
			if string(kv.Key) != fmt.Sprint("k", seen) {
				t.Errorf("key %d of the list is %s", seen, kv.Key)
			}
			seen++
		}
	}
	_, err = writer.Delete(t.Context(), "k", clientv3.WithPrefix())
	must(t, err)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// A stream moves one window in each round trip. Here that trip never ends: once the events begin, the node hears no more.
func TestAWatcherGetsMegabytesThroughAProxyInOneRoundTrip(t *testing.T) {
	const puts, valueBytes = 30, 100 << 10
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	writer := dial(t, clientv3.Config{}, address)
	for range puts {
		_, err := writer.Put(t.Context(), "key", strings.Repeat("x", valueBytes))
		must(t, err)
	}
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer relay.Close()
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			var received atomic.Int64
			go io.Copy(writerFunc(func(p []byte) (int, error) { received.Add(int64(len(p))); return near.Write(p) }), far)
			go io.Copy(writerFunc(func(p []byte) (int, error) {
				if received.Load() > valueBytes {
					relay.Close()
					return len(p), nil
				}
				return far.Write(p)
			}), near)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	watch := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{relay.Addr().String()}})).Watch(ctx, "key", clientv3.WithRev(2))
	for seen := 0; seen < puts; {
		response, ok := <-watch
		if seen += len(response.Events); !ok {
			t.Fatalf("it got %d events of %d", seen, puts)
		}
	}
}

// A crowded proxy has 8 MiB in flight, and its node has a value of 1 MiB.
type crowded struct {
	*testing.T
	*apitest.Node
	server   *etcdapi.Server
	conn     *grpc.ClientConn
	answered chan struct{} // gets an element as the node ends a call
	unread   context.Context
	end      context.CancelFunc // of the calls that are not read
}

var mebibyte = make([]byte, 1<<20)

func crowd(t *testing.T) *crowded {
	c := &crowded{T: t, Node: apitest.NewNode(t), answered: make(chan struct{}, 1000)}
	c.unread, c.end = context.WithCancel(t.Context())
	server, address := c.Serve(t, c, etcdapi.Options{ObserveRead: func(time.Time) { c.answered <- struct{}{} }})
	c.server = server
	c.conn = dialSmall(t, address, frontend.Options{Limits: quota.Limits{quota.Bytes: 8 << 20}, WriteTimeout: time.Minute})
	_, err := dial(t, clientv3.Config{}, address).Put(t.Context(), string(key), string(mebibyte))
	must(t, err)
	<-c.answered
	return c
}

func (c *crowded) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	defer func() { c.answered <- struct{}{} }()
	return c.Node.Submit(ctx, p)
}

// awaitAnswer gives the proxy time to act on the node's next answer. A slow machine can only make a test pass.
func (c *crowded) awaitAnswer() {
	<-c.answered
	time.Sleep(100 * time.Millisecond)
}

// leaveUnread makes more calls than the room and the overdrafts together can hold the responses of.
func (c *crowded) leaveUnread(method string, request any) {
	for range 16 {
		call, err := c.conn.NewStream(c.unread, new(grpc.StreamDesc), method)
		must(c.T, err)
		must(c.T, call.SendMsg(request))
		c.awaitAnswer()
	}
}

// endOnceAnswered makes room only after the next call has found none.
func (c *crowded) endOnceAnswered() {
	go func() {
		c.awaitAnswer()
		c.end()
	}()
}

func TestAListWaitsItsTurnAtAProxy(t *testing.T) {
	c := crowd(t)
	c.leaveUnread(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
	c.endOnceAnswered()
	if list, err := pb.NewKVClient(c.conn).Range(t.Context(), &pb.RangeRequest{Key: key}); err != nil || len(list.Kvs) != 1 {
		t.Errorf("the list got %v", err)
	}
}

// rewrite is a small write with a large response.
var rewrite = &pb.TxnRequest{Success: []*pb.RequestOp{
	{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("counter"), PrevKv: true}}},
	{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
}}

func TestAWriteWhoseResponseWaitsItsTurnIsAppliedOnce(t *testing.T) {
	c := crowd(t)
	c.leaveUnread(pb.KV_Txn_FullMethodName, rewrite)
	c.endOnceAnswered()
	txn, err := pb.NewKVClient(c.conn).Txn(t.Context(), rewrite)
	must(t, err)
	replaced, read := txn.Responses[0].GetResponsePut().PrevKv, txn.Responses[1].GetResponseRange().Kvs[0]
	if now := c.History.Current().Revision(); replaced.Version != txn.Header.Revision-3 || len(read.Value) != len(mebibyte) || now > 2+17 {
		t.Errorf("it replaced version %d at revision %d, and the store is at %d", replaced.Version, txn.Header.Revision, now)
	}
}

func TestListsThatWaitTheirTurnStayWithinTheProxysLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	c := crowd(t)
	before := liveBytes()
	for range 100 {
		list, err := c.conn.NewStream(c.unread, new(grpc.StreamDesc), pb.KV_Range_FullMethodName)
		must(t, err)
		must(t, list.SendMsg(&pb.RangeRequest{Key: key}))
		<-c.answered
	}
	// The node is in this process too, and holds each list until the proxy has read it. The one call that stays is for the proxy's views.
	for began := time.Now(); c.server.Usage()[quota.Streams].Held > 1; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the proxy has not read the lists")
		}
	}
	requireLittleGrowth(t, before, 32<<20)
}

func TestManyListsAndWritesThatAreReadAllGetThroughASmallProxy(t *testing.T) {
	c := crowd(t)
	var callers sync.WaitGroup
	for i := range 24 {
		callers.Go(func() {
			for range 5 {
				var err error
				if kv := pb.NewKVClient(c.conn); i%2 == 0 {
					_, err = kv.Range(t.Context(), &pb.RangeRequest{Key: key})
				} else {
					_, err = kv.Txn(t.Context(), rewrite)
				}
				if err != nil {
					t.Errorf("caller %d got %v", i, err)
				}
			}
		})
	}
	if callers.Wait(); c.History.Current().Revision() != 2+12*5 {
		t.Errorf("60 writes have led from revision 2 to %d", c.History.Current().Revision())
	}
}

// After each move the node tells the proxy of the winner again, which the observer is spared.
func TestAQuietObserverThatHasMovedHoldsNoneOfTheProxysMemory(t *testing.T) {
	const valueBytes = 400 << 10
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	writer := dial(t, clientv3.Config{}, address)
	_, err := writer.Put(ctx, "election/winner", strings.Repeat("x", valueBytes))
	must(t, err)
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer relay.Close()
	links := make(chan net.Conn, 100) // that have carried the winner
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			if far, err := net.Dial("tcp", address); err == nil {
				context.AfterFunc(ctx, func() { near.Close(); far.Close() })
				go io.Copy(far, near)
				go func() {
					if _, err := io.CopyN(near, far, valueBytes); err == nil {
						links <- near
						_, _ = io.Copy(near, far) // until either is closed
					}
				}()
			}
		}
	}()
	conn := dialSmall(t, relay.Addr().String(), frontend.Options{Limits: quota.Limits{quota.Bytes: 1 << 20}})
	observer, err := v3electionpb.NewElectionClient(conn).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("election")})
	must(t, err)
	_, err = observer.Recv()
	must(t, err)
	(<-links).Close()
	select {
	case <-links:
	case <-ctx.Done():
		t.Fatal("the observer did not move")
	}

	watcher, err := pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	must(t, watcher.Send(createRequest(&pb.WatchCreateRequest{Key: key})))
	for i := range 4 { // the first response says that the watch is created
		if _, err := watcher.Recv(); err != nil {
			t.Fatalf("the observer's neighbour got %d responses, and then %v", i, err)
		}
		_, err = writer.Put(ctx, string(key), strings.Repeat("x", valueBytes))
		must(t, err)
	}
}

// The proxy has room for one of these events at a time, so most streams are waiting for theirs when their watches are canceled.
func TestStreamsGoOnThoughTheResponsesThatTheyWaitedForNeverCome(t *testing.T) {
	t.Parallel()
	writer, conn := startSmall(t, 1<<20)
	streams := make([]pb.Watch_WatchClient, 10)
	for i := range streams {
		streams[i] = openWatch(t, conn, &pb.WatchCreateRequest{Key: key})
		must(t, streams[i].Send(createRequest(&pb.WatchCreateRequest{Key: []byte("other")})))
		must(t, errorOf(streams[i].Recv()))
	}
	must(t, errorOf(writer.Put(t.Context(), string(key), strings.Repeat("x", 1<<20))))
	time.Sleep(300 * time.Millisecond) // a slow machine can only make it pass
	for _, stream := range streams {
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: new(pb.WatchCancelRequest)}}))
	}
	must(t, errorOf(writer.Put(t.Context(), "other", "")))
	defer time.AfterFunc(time.Minute, func() { conn.Close() }).Stop()
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, stream := range streams {
		readers.Go(func() {
			for {
				if r, err := stream.Recv(); err != nil {
					t.Error("its other watch got no event:", err)
					return
				} else if len(r.Events) > 0 && string(r.Events[0].Kv.Key) == "other" {
					return
				}
			}
		})
	}
}
