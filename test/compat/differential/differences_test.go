package differential

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// What the random requests can't reach, or must avoid. Where the two servers
// differ here, docs/guide/compatibility.md says so.
func TestEdgesAreAsDocumented(t *testing.T) {
	t.Parallel()
	ctx := clustertest.Context(t)
	etcd := clustertest.Client(t, target.StartEtcd(t, 1).Endpoints()...)
	cairn := clustertest.Client(t, target.StartCairn(t).Endpoints()[0])
	for _, edge := range []struct {
		name        string
		probe       func(context.Context, *testing.T, *clientv3.Client) string
		etcd, cairn string
	}{
		{"a lease with no id and no TTL", grantNothing, "id > 0: true, TTL 2", "id > 0: true, TTL 2"},
		{"a revision too big for one message", fragment, "3 events, fragmented: true", "3 events, fragmented: true"},
		{"a replay's header", replayHeader, "1 after its last event", "0 after its last event"},
		{"a stream with a sort target but no order", streamUnordered, "20 of 12 keys", "12 of 12 keys"},
		{"a watch from a compaction revision that changes a key twice", watchTwiceChanged, "[DELETE]", "[PUT DELETE]"},
		{"a keys-only range over a key with a lease", leaseOfKeyOnly, "has a lease: false", "has a lease: true"},
		{"a put a few bytes under the size limit", putAtLimit, "InvalidArgument", "OK"},
		{"a deletion of 270 MiB", deleteMuch, "OK", "InvalidArgument"},
		{"raising an alarm", invoke("/etcdserverpb.Maintenance/Alarm", &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE}), "OK", "Unimplemented"},
		{"the server's own Lock service", invoke("/v3lockpb.Lock/Unlock", &pb.PutRequest{Key: []byte("k")}), "OK", "OK"},
		{"the server's own Election service", invoke("/v3electionpb.Election/Leader", &pb.PutRequest{Key: []byte("k")}), "Unknown", "Unknown"},
	} {
		assert.Equal(t, edge.etcd, edge.probe(ctx, t, etcd), "etcd: %s", edge.name)
		assert.Equal(t, edge.cairn, edge.probe(ctx, t, cairn), "cairn: %s", edge.name)
	}

	fragment(ctx, t, cairn)
	deletion := put(ctx, t, cairn, "later", "") - 1
	assert.Equal(t, "3 events, fragmented: true", watchInFragments(ctx, t, cairn, deletion)(), "cairn: the replay of a revision too big for one message")

	// This is the transaction that crashes etcd 3.7.4.
	put(ctx, t, cairn, "z", "kept")
	_, err := cairn.Txn(ctx).Then(clientv3.OpDelete("z", clientv3.WithFromKey()), clientv3.OpPut("z", "", clientv3.WithIgnoreValue())).Commit()
	require.EqualError(t, err, "etcdserver: key not found")
	kept, err := cairn.Get(ctx, "z")
	require.NoError(t, err)
	require.Len(t, kept.Kvs, 1)
}

func put(ctx context.Context, t *testing.T, c *clientv3.Client, key, value string) (revision int64) {
	response, err := c.Put(ctx, key, value)
	require.NoError(t, err)
	return response.Header.Revision
}

func invoke(method string, request any) func(context.Context, *testing.T, *clientv3.Client) string {
	return func(ctx context.Context, _ *testing.T, c *clientv3.Client) string {
		return status.Code(c.ActiveConnection().Invoke(ctx, method, request, &emptypb.Empty{})).String()
	}
}

func grantNothing(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	lease, err := c.Grant(ctx, 0)
	require.NoError(t, err)
	return fmt.Sprintf("id > 0: %v, TTL %d", lease.ID > 0, lease.TTL)
}

// fragment watches before it deletes. etcd notes a watch's options only after it has begun to replay, so a replay may go without them.
func fragment(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	for i := range 3 {
		put(ctx, t, c, fmt.Sprint("big/", i), strings.Repeat("v", 1<<20))
	}
	next := watchInFragments(ctx, t, c, 0)
	_, err := c.Delete(ctx, "big/", clientv3.WithPrefix())
	require.NoError(t, err)
	return next()
}

// watchInFragments returns a function that describes the first revision of a watch.
func watchInFragments(ctx context.Context, t *testing.T, c *clientv3.Client, start int64) func() string {
	stream, err := pb.NewWatchClient(c.ActiveConnection()).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte("big/"), RangeEnd: []byte("big0"), StartRevision: start, PrevKv: true, Fragment: true,
	}}}))
	created, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, created.Created)
	return func() string {
		for events, fragmented := 0, false; ; {
			response, err := stream.Recv()
			require.NoError(t, err)
			events, fragmented = events+len(response.Events), fragmented || response.Fragment
			if !response.Fragment {
				return fmt.Sprintf("%d events, fragmented: %v", events, fragmented)
			}
		}
	}
}

func replayHeader(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	revision := put(ctx, t, c, "replayed", "")
	put(ctx, t, c, "later", "")
	response := <-c.Watch(ctx, "replayed", clientv3.WithRev(revision))
	return fmt.Sprint(response.Header.Revision-revision, " after its last event")
}

func streamUnordered(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	const keys = 12
	for i := range keys {
		put(ctx, t, c, fmt.Sprintf("s/%02d", keys-i), "")
	}
	response, err := rangeStream(ctx, c.ActiveConnection(), &pb.RangeRequest{Key: []byte("s/"), RangeEnd: []byte("s0"), SortTarget: pb.RangeRequest_MOD})
	require.NoError(t, err)
	return fmt.Sprintf("%d of %d keys", len(response.(*pb.RangeResponse).Kvs), keys)
}

func watchTwiceChanged(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	txn, err := c.Txn(ctx).Then(clientv3.OpPut("twice", ""), clientv3.OpDelete("twice", clientv3.WithFromKey())).Commit()
	require.NoError(t, err)
	_, err = c.Compact(ctx, txn.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	var types []mvccpb.Event_EventType
	for _, event := range (<-c.Watch(ctx, "twice", clientv3.WithRev(txn.Header.Revision))).Events {
		types = append(types, event.Type)
	}
	return fmt.Sprint(types)
}

func leaseOfKeyOnly(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	lease, err := c.Grant(ctx, 3600)
	require.NoError(t, err)
	_, err = c.Put(ctx, "leased", "", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	response, err := c.Get(ctx, "leased", clientv3.WithKeysOnly())
	require.NoError(t, err)
	return fmt.Sprint("has a lease: ", response.Kvs[0].Lease == int64(lease.ID))
}

func putAtLimit(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	const framingBytes = 15
	return invoke(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, requestBytesMax-framingBytes)})(ctx, t, c)
}

func deleteMuch(ctx context.Context, t *testing.T, c *clientv3.Client) string {
	for i := range 270 {
		put(ctx, t, c, fmt.Sprint("much/", i), strings.Repeat("v", 1<<20))
	}
	return invoke(pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: []byte("much/"), RangeEnd: []byte("much0")})(ctx, t, c)
}

func TestEveryRPCHasARowInTheDocumentation(t *testing.T) {
	document, err := os.ReadFile("../../../docs/guide/compatibility.md")
	require.NoError(t, err)
	var names []string
	for _, service := range []grpc.ServiceDesc{
		pb.KV_ServiceDesc, pb.Watch_ServiceDesc, pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc,
		v3lockpb.Lock_ServiceDesc, v3electionpb.Election_ServiceDesc,
	} {
		for _, method := range service.Methods {
			names = append(names, method.MethodName)
		}
		for _, stream := range service.Streams {
			names = append(names, stream.StreamName)
		}
	}
	require.Len(t, names, 49)
	_, calls, _ := strings.Cut(string(document), "\n## The calls\n")
	calls, _, _ = strings.Cut(calls, "\n#")
	for _, name := range names {
		assert.Regexp(t, "(?m)^\\|.* `"+name+"`(,.*)? \\|", calls)
	}
}
