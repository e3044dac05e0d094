package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func randomText(bytes int) string {
	text := make([]byte, bytes)
	rand.Read(text)
	return string(text)
}

func dialPlain(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// keepPutting has so many callers put for that long, and returns how many puts were confirmed.
func keepPutting(t *testing.T, conn *grpc.ClientConn, callers int, lasting time.Duration, value func(caller int) string) int64 {
	ctx, cancel := context.WithTimeout(t.Context(), lasting)
	defer cancel()
	var confirmed atomic.Int64
	var putting sync.WaitGroup
	for i := range callers {
		put := &pb.PutRequest{Key: fmt.Append(nil, "load/", i), Value: []byte(value(i))}
		putting.Go(func() {
			for ctx.Err() == nil {
				if _, err := pb.NewKVClient(conn).Put(ctx, put); err == nil {
					confirmed.Add(1)
				}
			}
		})
	}
	putting.Wait()
	return confirmed.Load()
}

func TestALeaseWithVeryLongKeysEndsWithinTheMemory(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--memory-bytes", "512MiB"}})
	ctx, client := clustertest.Context(t), clustertest.Client(t, c.Endpoints()[0])
	lease, err := client.Grant(ctx, 15)
	must(t, err)
	for i := 0; i < 100 && err == nil; i++ { // until no more are taken
		_, err = client.Put(ctx, "long/"+randomText(1_000_000), "", clientv3.WithLease(lease.ID))
	}
	must(t, cluster.Await(ctx, "the lease's end", func(ctx context.Context) error {
		left, err := client.Get(ctx, "long/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && left.Count > 0 {
			err = errors.New("its keys are there")
		}
		return err
	}))
	keepPutting(t, client.ActiveConnection(), 1, 10*time.Second, func(int) string { return "" })
	clustertest.RequirePeak(t, 512, c.Nodes()...)
}

func TestOneUserCannotFillTheQuotaForAnother(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--quota-backend-bytes", "16MiB"}})
	ctx, root := clustertest.Context(t), clustertest.Client(t, c.Endpoints()...)
	for _, name := range []string{"root", "greedy", "modest"} {
		_, added := root.UserAdd(ctx, name, "secret")
		_, made := root.RoleAdd(ctx, name)
		_, permitted := root.RoleGrantPermission(ctx, name, name, clientv3.GetPrefixRangeEnd(name), clientv3.PermissionType(clientv3.PermReadWrite))
		_, granted := root.UserGrantRole(ctx, name, name)
		must(t, errors.Join(added, made, permitted, granted))
	}
	cairn(t, "limit", "set", "--endpoints", c.Endpoints()[0], patiently, "--prefix", "modest", "--reserve", "1MB")
	_, err := root.AuthEnable(ctx)
	must(t, err)
	signIn := func(name string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: name, Password: "secret"})
		must(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	greedy := signIn("greedy")
	for i, bytes := 0, 1<<20; bytes >= 1<<10; i++ {
		if _, err := greedy.Put(ctx, fmt.Sprint("greedy", i), strings.Repeat("v", bytes)); err != nil {
			bytes /= 2
		}
	}
	if _, err := signIn("modest").Put(ctx, "modest", strings.Repeat("v", 2<<10)); err != nil {
		t.Error("the other user was refused:", err)
	}
	session, err := concurrency.NewSession(signIn("root"))
	must(t, err)
	defer session.Close()
	must(t, concurrency.NewElection(session, "unreserved").Campaign(ctx, "scheduler"))
}

func TestCallersThatNeverReadKeepNoLargeResponseWaitingAtAProxy(t *testing.T) {
	known.SlowBug(t, "N20", "the other caller got no answer")
	readBesideUnreadStreams(t, 100, 50)
}

func TestOneConnectionThatNeverReadsKeepsNoLargeResponseWaitingAtAProxy(t *testing.T) {
	if flag.Lookup("known").Value.String() != "true" {
		t.Skip("this is the part of N20 that is fixed, and it is slow: -known runs it")
	}
	readBesideUnreadStreams(t, 1, 5000)
}

func readBesideUnreadStreams(t *testing.T, connections, streamsEach int) {
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	ctx := clustertest.Context(t)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints(), "--max-inflight-bytes", "8MiB")
	must(t, err)
	other := pb.NewKVClient(dialPlain(t, proxy.ClientAddress))
	_, err = other.Put(ctx, &pb.PutRequest{Key: []byte("large"), Value: []byte(randomText(1 << 20))})
	must(t, err)
	_, err = other.Put(ctx, &pb.PutRequest{Key: []byte("larger"), Value: []byte(randomText(1 << 20))})
	must(t, err)
	get := &pb.RangeRequest{Key: []byte("large"), RangeEnd: []byte("m")}
	for range connections {
		deaf := pb.NewKVClient(dialPlain(t, proxy.ClientAddress, grpc.WithStaticStreamWindowSize(64<<10)))
		for range streamsEach {
			_, err := deaf.RangeStream(ctx, get)
			must(t, err)
		}
	}
	for until := time.Now().Add(10 * time.Second); time.Now().Before(until); {
		patient, cancel := context.WithTimeout(ctx, 30*time.Second) // three times what a stream that is not read may last
		stream, err := other.RangeStream(patient, get)
		for err == nil {
			_, err = stream.Recv()
		}
		if err == io.EOF {
			err = nil
		}
		if cancel(); err != nil {
			t.Fatal("the other caller got no answer:", err)
		}
	}
}

// The proxy shares one core with three busy threads, and is offered ten times what it has just carried for 500 callers.
func TestAProxyThatLacksProcessorTimeGoesOnConfirmingInAnOverload(t *testing.T) {
	if flag.Lookup("known").Value.String() != "true" {
		t.Skip("it is slow, and keeps several cores busy: -known runs it")
	}
	const calm, overload, deadline, tick = 5 * time.Second, 25 * time.Second, 4 * time.Second, 10 * time.Millisecond
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--memory-bytes", "2GiB"}})
	ctx, cancel := context.WithCancel(clustertest.Context(t))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	pin(t, proxy.PID(), crowdACore(ctx, t, &tasks, 3))
	conn := dialPlain(t, proxy.ClientAddress)
	keepPutting(t, conn, 500, calm, func(int) string { return "" }) // to warm up
	capacity := float64(keepPutting(t, conn, 500, calm, func(int) string { return strings.Repeat("v", 7000) })) / calm.Seconds()
	var confirmed atomic.Int64
	for began, sent := time.Now(), 0.0; time.Since(began) < overload; time.Sleep(tick) {
		for ; sent < 10*capacity*time.Since(began).Seconds(); sent++ {
			tasks.Go(func() {
				call, cancel := context.WithTimeout(ctx, deadline)
				defer cancel()
				if _, err := pb.NewKVClient(conn).Put(call, &pb.PutRequest{Key: []byte("load"), Value: make([]byte, 7000)}); err == nil && time.Since(began) > 2*calm {
					confirmed.Add(1)
				}
			})
		}
	}
	rate := float64(confirmed.Load()) / (overload - 2*calm).Seconds()
	if t.Logf("%.0f writes a second before, and %.0f in the overload", capacity, rate); rate < capacity/4 {
		t.Error("it has collapsed")
	}
}

func TestWatchersBehindAProxyKeepUpInAnOverload(t *testing.T) {
	known.SlowBug(t, "N35", "the watchers fell behind")
	said, err := exec.CommandContext(t.Context(), "go", "run", "../../bench", "overload", "--clients", "proxy", "--scale", "0.02",
		"--cairn-flag=--memory-bytes=2GiB", "--dir", t.TempDir()).CombinedOutput()
	lag := regexp.MustCompile(`last watcher .*p99 (\d+)\.\d+, p99.9`).FindSubmatch(said)
	if err != nil || lag == nil {
		t.Fatalf("%v: %s", err, said)
	}
	if ms, _ := strconv.Atoi(string(lag[1])); ms > 5000 {
		t.Errorf("the watchers fell behind by %d ms", ms)
	}
}
