package abuse

// These attacks are so many requests, and not so many seconds. Their tests wait for what must
// come about, and judge no time, so they hold on a machine of any speed.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.uber.org/zap"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// send writes a request, hangs up its own side, and waits for the other side to.
func send(ctx context.Context, address, request string) {
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go func() {
		_, _ = io.WriteString(conn, request) // the process may have hung up
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(io.Discard, conn)
}

func TestBadJSONStreamsLeaveNothingInTheLog(t *testing.T) {
	t.Parallel()
	ctx := clustertest.Context(t)
	n := clustertest.Start(t, cluster.Config{Nodes: 1, Binary: *command}).Nodes()[0]
	const chosen = "text of the caller's choosing"
	for _, body := range []string{`{"create_request":{"key":"` + chosen + `"}}`, strings.Repeat(`{"create_request":{}}`, 1000)} {
		response := must(http.Post("http://"+n.ClientAddress+"/v3/lease/keepalive", "", strings.NewReader(body)))
		response.Body.Close()
		send(ctx, n.ClientAddress, fmt.Sprintf("POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	}
	if log := n.Log(); strings.Contains(log, chosen) || strings.Contains(log, "Failed to") {
		t.Errorf("%.2000s", log)
	}
}

var limitUsed = regexp.MustCompile(`(?m)^cairn_limit_used\{\w+="(.*)"\} (.*)$`)

// awaitUsage waits until what clients hold of the node, by the flag that limits it, is as wanted.
func (g target) awaitUsage(what string, wanted func(used map[string]float64) bool) {
	g.t.Helper()
	err := cluster.Await(clustertest.Context(g.t), what, func(ctx context.Context) error {
		metrics, err := g.leader.Get(ctx, "/metrics")
		used := map[string]float64{}
		for _, match := range limitUsed.FindAllSubmatch(metrics, -1) {
			used[string(match[1])] = must(strconv.ParseFloat(string(match[2]), 64))
		}
		if err != nil || len(used) == 0 || !wanted(used) {
			return fmt.Errorf("clients hold %v (%v)", used, err)
		}
		return nil
	})
	if err != nil {
		g.t.Fatal(err)
	}
}

// requireService has the bystander sign in, watch, write and read a value of some size.
func (g target) requireService(address string) {
	g.t.Helper()
	ctx := clustertest.Context(g.t)
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, Username: "bystander", Password: "bystander", Logger: zap.NewNop(), Context: ctx,
	})
	if err != nil {
		g.t.Fatal("the bystander's sign-in:", err)
	}
	defer client.Close()
	put, err := client.Put(ctx, "bystander/key", strings.Repeat("v", 100<<10))
	if err == nil {
		_, err = client.Get(ctx, "bystander/key")
	}
	if err != nil {
		g.t.Fatal("the bystander:", err)
	}
	if response := <-client.Watch(ctx, "bystander/key", clientv3.WithRev(put.Header.Revision)); len(response.Events) != 1 {
		g.t.Fatal("the bystander's watch:", response.Err())
	}
}

// A process that crashes fails the test as the cluster is closed.
func TestNoCallerDoesLastingHarm(t *testing.T) {
	t.Parallel()
	const mebibytes, key = 512, "mallory/election/1"
	ctx := clustertest.Context(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Binary: *command, Flags: []string{"--memory-bytes", fmt.Sprint(mebibytes, "MiB")}})
	g := target{Cluster: c, t: t, leader: c.Nodes()[0], auth: true}
	g.addUsers(ctx)
	proxy := must(c.AddClientProxy(ctx, c.Endpoints()))
	signedIn := g.mallory(ctx)
	must(pb.NewKVClient(g.dial()).Put(signedIn, &pb.PutRequest{Key: []byte(key), Value: make([]byte, 1<<20)}))
	md, _ := metadata.FromOutgoingContext(signedIn)
	token := hpack.HeaderField{Name: rpctypes.TokenFieldNameGRPC, Value: md.Get(rpctypes.TokenFieldNameGRPC)[0]}

	// hold opens a connection for as long as an attack lasts.
	hold := func(g target) net.Conn { return must(g.dialFrom(2)) }
	neverRead := func(path string, request proto.Message) func(target) {
		return func(g target) {
			raw, message := newRawClient(hold(g)), must(proto.Marshal(request))
			_ = raw.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
			for range 1000 {
				raw.call(path, len(message), message, token)
			}
			g.awaitUsage("responses to pile up", func(used map[string]float64) bool { return used["max-inflight-bytes"] > 30<<20 })
		}
	}
	read := &pb.RangeRequest{Key: []byte(key)}
	for name, attack := range map[string]func(target){
		"reads that are never read": neverRead(pb.KV_Range_FullMethodName, read),
		"observers that never read": neverRead(v3electionpb.Election_Observe_FullMethodName, &v3electionpb.LeaderRequest{Name: []byte("mallory/election")}),
		"writes that are never read": neverRead(pb.KV_Txn_FullMethodName, &pb.TxnRequest{
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}},
			Failure: []*pb.RequestOp{put(&pb.PutRequest{Key: read.Key})},
		}),
		"unfinished headers and messages": func(g target) {
			for range 200 {
				_, _ = io.WriteString(hold(g), "GET / HTTP/1.1\r\n"+strings.Repeat("a:\n", 2000)) // the node may hang up
				_ = newRawClient(hold(g)).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: bytes.Repeat([]byte{0x80 | 21}, 1800)})
				newRawClient(hold(g)).call(pb.KV_Txn_FullMethodName, 1<<20, make([]byte, 1000))
			}
		},
		"JSON that is too long": func(g target) {
			for path, body := range map[string]string{
				"watch":  `{"create_request":{"key":"YQ=="}}` + strings.Repeat(" ", 5<<20),
				"kv/txn": strings.Repeat(" ", 16<<10) + `{"compare":[{}` + strings.Repeat(",{}", 2<<20),
			} {
				for _, address := range []string{g.leader.ClientAddress, proxy.ClientAddress} {
					send(clustertest.Context(g.t), address, fmt.Sprintf("POST /v3/%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body))
				}
			}
		},
		"guesses at a password": func(g target) {
			raw, guess := newRawClient(hold(g)), must(proto.Marshal(&pb.AuthenticateRequest{Name: "bystander", Password: "guess"}))
			for range 200 {
				raw.call(pb.Auth_Authenticate_FullMethodName, len(guess), guess)
			}
		},
	} {
		logged := len(g.leader.Log())
		t.Run(name, func(t *testing.T) {
			g := g
			g.t = t // with which the attacker's connections end
			attack(g)
			g.requireService(g.leader.ClientAddress)
		})
		// The proxy follows the node on a stream.
		g.awaitUsage("all to be given back after "+name, func(used map[string]float64) bool {
			return used["max-connections"] < 10 && used["max-streams"] < 5 && used["max-watches"] == 0 && used["max-inflight-bytes"] < 4<<10
		})
		if added := g.leader.Log()[logged:]; len(added) > 32<<10 {
			t.Errorf("%s added %d bytes to the log: %.1000s", name, len(added), added)
		}
	}
	g.requireService(proxy.ClientAddress)
	clustertest.RequirePeak(t, mebibytes, g.leader)
}

// Each has a window of 64 KiB towards the gateway, and a response as JSON, where a stream is budgeted at 24 KiB.
func TestSmallEventsThatAreNotReadAsJSONStayWithinTheMemory(t *testing.T) {
	const mebibytes, connections, streams = 512, 8, 1000
	ctx := clustertest.Context(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Binary: *command, Flags: []string{"--memory-bytes", fmt.Sprint(mebibytes, "MiB")}})
	g := target{Cluster: c, t: t, leader: c.Nodes()[0]}
	var answered atomic.Int32 // with a watch or a refusal
	for i := range connections {
		raw := newCountingClient(must(g.dialFrom(byte(2+i))), &answered)
		_ = raw.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 500}) // for the first answer
		_ = raw.WriteWindowUpdate(0, 500*streams)
		for id := uint32(1); id < 2*streams; id += 2 {
			raw.block.Reset()
			for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/v3/watch"}} {
				_ = raw.encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
			}
			_ = raw.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: raw.block.Bytes(), EndHeaders: true})
			_ = raw.WriteData(id, true, []byte(`{"create_request":{"key":"YQ=="}}`))
		}
	}
	g.awaitUsage("as many watches as it takes", func(used map[string]float64) bool {
		return used["max-watches"] >= 1000 && answered.Load() == connections*streams
	})
	for range 10 {
		must(pb.NewKVClient(g.dial()).Put(ctx, &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 31<<10)}))
	}
	time.Sleep(5 * time.Second) // for the events to pile up: on a slower machine the test only sees less
	clustertest.RequirePeak(t, mebibytes, g.leader)
}
