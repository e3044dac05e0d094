// Package differential sends the same random requests to Cairn and to etcd, and
// demands the same responses, errors and watch events. What it lets differ is
// all in tolerated_test.go, and in docs/guide/compatibility.md.
package differential

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

var (
	seed     = flag.Uint64("seed", 1, "what the requests are drawn from")
	requests = flag.Int("requests", 30_000, "how many to send under each configuration")
)

// restarts is how often in each run Cairn loses all its disks.
const restarts = 2

// Where history lies, and how it is cut up, must never show.
var configurations = []struct{ name, flags string }{
	{"defaults", ""},
	{"small chunks", "--chunk-bytes 16384 --flush-interval 100ms --recent-bytes 65536"},
	{"many snapshots", "--snapshot-bytes 65536 --flush-interval 200ms --restore-period 1s --delete-grace 2s"},
	{"small cache", "--cache-bytes 2097152 --recent-bytes 2097152 --chunk-bytes 262144 --snapshot-bytes 1048576"},
}

func TestCairnAnswersAsEtcdDoes(t *testing.T) {
	for i, configuration := range configurations {
		t.Run(configuration.name, func(t *testing.T) {
			t.Parallel()
			r := start(t, rand.NewPCG(*seed, uint64(i)), configuration.flags)
			r.live(*requests, r.round)
		})
	}
}

// start starts both servers with the shared flags, and Cairn with its own too.
func start(t *testing.T, source rand.Source, own string, shared ...string) *run {
	shared = append(shared, "--max-txn-ops", fmt.Sprint(txnOpsMax))
	etcd := target.StartEtcd(t, 1, append(shared, "--unsafe-no-fsync")...)
	cairn := target.StartCairn(t, append(shared, strings.Fields(own)...)...)
	return &run{
		generator: generator{Rand: rand.New(source), revision: 1},
		t:         t, cluster: cairn, etcd: dial(t, etcd.Endpoints())[0], cairn: dial(t, cairn.Endpoints(), target.DialOptions()...),
		changesAKeyTwice: map[int64]bool{}, outcomes: map[string]int{},
	}
}

// live takes steps until it has sent so many requests, with the restarts between.
func (r *run) live(requests int, step func()) {
	defer describeBucket(r.t, r.cluster)
	for life := range restarts + 1 {
		if life > 0 {
			r.cluster.RestartFromBucket()
		}
		for r.sent < requests*(life+1)/(restarts+1) {
			step()
		}
	}
	r.t.Logf("%d requests and %d events agreed, up to revision %d", r.sent, r.events, r.revision)
	for _, outcome := range slices.Sorted(maps.Keys(r.outcomes)) {
		r.t.Logf("%6d %s", r.outcomes[outcome], outcome)
	}
}

// describeBucket logs how much a configuration made of the bucket.
func describeBucket(t *testing.T, cluster *target.Cairn) {
	head, err := cluster.Head(clustertest.Context(t))
	require.NoError(t, err)
	counters, err := cluster.Emulator().Counters(clustertest.Context(t))
	require.NoError(t, err)
	t.Logf("the bucket has %d snapshots and history from revision %d, after %v", len(head.Snapshots), head.FirstRevision(), counters.Total)
}

func dial(t *testing.T, urls []string, options ...grpc.DialOption) (conns []*grpc.ClientConn) {
	for _, url := range urls {
		conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), append(slices.Clip(options),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: nudgeInterval, MaxDelay: nudgeInterval}, MinConnectTimeout: clustertest.Patience}),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}

// A run sends requests one at a time, each to etcd and to some node of Cairn.
type run struct {
	generator
	t       *testing.T
	etcd    *grpc.ClientConn
	cairn   []*grpc.ClientConn
	cluster *target.Cairn
	as      tokens
	// current is a node of Cairn that is known to have every write, and so the
	// only one that must get a serializable read right.
	current          int
	changesAKeyTwice map[int64]bool // by revision

	sent, events int
	outcomes     map[string]int // by request type and error
}

// round sends some requests beside one watch stream.
func (r *run) round() {
	const requestsPerRound = 1000
	w := r.openWatches()
	defer w.close()
	for goal := r.sent + requestsPerRound; r.sent < goal; {
		switch n := r.IntN(1000); {
		case n < 250:
			r.call(r.putRequest(), unary(pb.NewKVClient, pb.KVClient.Put))
		case n < 300:
			r.call(r.deleteRequest(), unary(pb.NewKVClient, pb.KVClient.DeleteRange))
		case n < 580:
			r.call(r.txnRequest(0), unary(pb.NewKVClient, pb.KVClient.Txn))
		case n < 830:
			r.call(r.rangeRequest(), unary(pb.NewKVClient, pb.KVClient.Range))
		case n < 900:
			r.call(r.rangeRequest(), r.rangeStreamWhereItWorks)
		case n < 980:
			r.leaseRequest()
		case n < 995:
			w.create(r.watchRequest())
		case n < 998:
			w.cancel(r.Int64N(12))
		default:
			w.settle() // or compaction would race with the watches that lag
			request := r.compactRequest()
			request.Revision = r.compactable(request.Revision)
			if r.call(request, unary(pb.NewKVClient, pb.KVClient.Compact)) {
				r.compacted = max(request.Revision, 0)
				// The compaction revision itself is where stores go wrong.
				w.create(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: r.compacted, PrevKv: true})
			}
		}
	}
	w.settle()
}

func (r *run) leaseRequest() {
	switch r.IntN(8) {
	case 0, 1, 2:
		r.call(r.grantRequest(), unary(pb.NewLeaseClient, pb.LeaseClient.LeaseGrant))
	case 3:
		r.call(&pb.LeaseRevokeRequest{ID: r.leaseID()}, unary(pb.NewLeaseClient, pb.LeaseClient.LeaseRevoke))
	case 4:
		r.call(&pb.LeaseLeasesRequest{}, unary(pb.NewLeaseClient, pb.LeaseClient.LeaseLeases))
	case 5:
		r.call(&pb.LeaseKeepAliveRequest{ID: r.leaseID()}, keepAlive)
	default:
		r.call(&pb.LeaseTimeToLiveRequest{ID: r.leaseID(), Keys: r.oneIn(2)}, unary(pb.NewLeaseClient, pb.LeaseClient.LeaseTimeToLive))
	}
}

// call sends a request to both servers, compares, and reports whether it succeeded.
func (r *run) call(request proto.Message, method rpc) bool {
	node := r.IntN(len(r.cairn))
	if mayBeStale(request) {
		node = r.current
	}
	return r.callAt(node, request, method)
}

func (r *run) callAt(node int, request proto.Message, method rpc) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), clustertest.Patience)
	defer cancel()
	var want proto.Message
	var wantErr error
	var asking sync.WaitGroup
	if grant, grants := request.(*pb.LeaseGrantRequest); grants && r.shutOut(ctx) {
		r.demandThatEtcdLetsIn(ctx, grant)
		wantErr = rpctypes.ErrGRPCPermissionDenied
	} else {
		asking.Go(func() { want, wantErr = withLeases(withToken(ctx, r.as.etcd), r.etcd, request, method) })
	}
	got, gotErr := method(withToken(ctx, r.as.cairn), r.cairn[node], request)
	asking.Wait()

	r.sent++
	if fmt.Sprint(wantErr) != fmt.Sprint(gotErr) {
		r.fatalf("%.2000v\n etcd: %v\ncairn: %v", request, wantErr, gotErr)
	}
	reason, _, _ := strings.Cut(status.Convert(wantErr).Message(), "(")
	r.outcomes[fmt.Sprintf("%s %s", proto.MessageName(request).Name(), reason)]++
	if wantErr != nil {
		return false
	}
	tolerate(want, got)
	r.demandEqual(request, want, got)
	r.current = node
	r.revision = max(r.revision, want.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetRevision())
	return true
}

func (r *run) demandEqual(request, want, got proto.Message) {
	if !proto.Equal(want, got) {
		r.fatalf("%.2000v\n(-etcd +cairn)\n%.8000s", request, cmp.Diff(want, got, protocmp.Transform()))
	}
}

func (r *run) fatalf(format string, args ...any) {
	r.t.Helper()
	r.t.Fatalf("-seed %d, request %d, revision %d, compacted at %d: %s", *seed, r.sent, r.revision, r.compacted, fmt.Sprintf(format, args...))
}

// An rpc is one method of the API, without the stock client's retries and checks.
type rpc func(context.Context, *grpc.ClientConn, proto.Message) (proto.Message, error)

func unary[Client any, Request, Response proto.Message](
	newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error),
) rpc {
	return func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
		return method(newClient(conn), ctx, request.(Request))
	}
}

// rangeStream joins the stream's messages: where it is cut is the server's choice.
func rangeStream(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
	stream, err := pb.NewKVClient(conn).RangeStream(ctx, request.(*pb.RangeRequest))
	whole := &pb.RangeResponse{}
	for err == nil {
		var part *pb.RangeStreamResponse
		if part, err = stream.Recv(); err != nil {
			break
		}
		if whole.Header != nil || whole.More || whole.Count != 0 {
			return nil, errors.New("a header, more or count came before the last message")
		}
		proto.Merge(whole, part.RangeResponse)
	}
	if errors.Is(err, io.EOF) {
		return whole, nil
	}
	return nil, err
}

func keepAlive(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
	stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	if err == nil {
		err = errors.Join(stream.Send(request.(*pb.LeaseKeepAliveRequest)), stream.CloseSend())
	}
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}
