// Package abuse sets one hostile client on a running cluster, beside a bystander who
// writes and watches. The bystander must be served, and the leader must stay.
//
// The attacks keep many cores busy, so they run only with -full. Each prints what the
// bystander saw. A short form, in short_test.go, always runs. The packages under internal
// have a small test for each defence.
package abuse

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var (
	// -full runs the attacks, of which CI has only a short form. It is off because the attacks fill the machine, and their limits need
	// it otherwise quiet. Give it after a change to a limit or to how requests are read. The gain was not measured. See
	// journal/110-announced-bytes-and-the-anonymous.md.
	full    = flag.Bool("full", false, "run the attacks")
	command = flag.String("binary", "", "attack this cairn command, and not one built from the tree")
	length  = flag.Duration("length", 6*time.Second, "how long each attack lasts")
)

const (
	// The bystander writes this often, and gives each write and its event this long.
	writeInterval = 10 * time.Millisecond
	writeTimeout  = 5 * time.Second
	// residentBytesMax ends an attack before it exhausts the machine.
	residentBytesMax = 6 << 30
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func errorOf[T any](_ T, err error) error { return err }

// A target is a cluster of three. If authentication is on, the users "mallory" and
// "bystander" are each held to the prefix of their name.
type target struct {
	*cluster.Cluster
	t      *testing.T
	leader *cluster.Node
	auth   bool
	caFile string // that the bystander trusts, if there is TLS

	residentBytesMax int
}

func start(t *testing.T, auth bool, flags ...string) target {
	if !*full {
		t.Skip("needs -full")
	}
	ctx := clustertest.Context(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Binary: *command, Flags: flags})
	g, holder := target{Cluster: c, t: t, auth: auth, residentBytesMax: residentBytesMax}, must(c.Head(ctx)).Holder.Name
	g.leader = c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *cluster.Node) bool { return n.Name == holder })]
	if !auth {
		return g
	}
	g.addUsers(ctx)
	return g
}

func (g target) addUsers(ctx context.Context) {
	root := clustertest.Client(g.t, g.leader.ClientAddress)
	for _, name := range []string{"root", "mallory", "bystander"} {
		must(root.UserAdd(ctx, name, name))
		must(root.RoleAdd(ctx, name))
		must(root.UserGrantRole(ctx, name, name))
		must(root.RoleGrantPermission(ctx, name, name+"/", name+"0", clientv3.PermissionType(clientv3.PermReadWrite)))
	}
	must(root.AuthEnable(ctx))
}

// withAndWithoutUsers runs test on a cluster with authentication, and on one without.
func withAndWithoutUsers(t *testing.T, test func(target), flags ...string) {
	t.Run("users", func(t *testing.T) { test(start(t, true, flags...)) })
	t.Run("open", func(t *testing.T) { test(start(t, false, flags...)) })
}

// dialFrom connects to the leader from the loopback address that ends in host.
func (g target) dialFrom(host byte) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn, err := dialer.DialContext(g.t.Context(), "tcp", g.leader.ClientAddress)
	if err != nil {
		return nil, io.ErrClosedPipe // without the port, so that outcomes add up
	}
	context.AfterFunc(g.t.Context(), func() { conn.Close() })
	return conn, nil
}

func (g target) dial() *grpc.ClientConn {
	conn := must(grpc.NewClient(g.leader.ClientAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30))))
	g.t.Cleanup(func() { conn.Close() })
	return conn
}

// mallory returns ctx with her token, if she needs one.
func (g target) mallory(ctx context.Context) context.Context {
	if !g.auth {
		return ctx
	}
	signedIn := must(pb.NewAuthClient(g.dial()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "mallory", Password: "mallory"}))
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)
}

// repeat has some goroutines each call f until ctx ends, and logs how the calls ended.
func (g target) repeat(ctx context.Context, goroutines int, f func() error) {
	var (
		all      sync.WaitGroup
		mu       sync.Mutex // guards outcomes
		outcomes = map[string]int{}
	)
	for range goroutines {
		all.Go(func() {
			for err := f(); ctx.Err() == nil; err = f() {
				mu.Lock()
				outcomes[fmt.Sprintf("%.130v", err)]++
				mu.Unlock()
			}
		})
	}
	all.Wait()
	g.t.Log("the attacker's calls:", outcomes)
}

// usage returns the processor time and the memory of the node that was the leader.
func (g target) usage() (cpuSeconds float64, residentBytes int) {
	stat := must(must(procfs.NewProc(g.leader.PID())).Stat())
	return stat.CPUTime(), stat.ResidentMemory()
}

// withstand runs attack, whose context ends in time, and judges what the bystander saw meanwhile.
func (g target) withstand(attack func(context.Context)) {
	epoch := must(g.Head(g.t.Context())).Epoch
	standBy := g.startBystander()
	cpuBefore, peak := g.usage()
	ctx, stop := context.WithCancel(g.t.Context())
	defer stop()
	defer time.AfterFunc(*length, stop).Stop() // a deadline would be sent with each call
	var running sync.WaitGroup
	running.Go(func() { attack(ctx) })
	running.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) == nil {
			_, resident := g.usage()
			if peak = max(peak, resident); peak > g.residentBytesMax {
				g.t.Errorf("the leader has grown to %d MiB", peak>>20)
				g.leader.Kill()
				stop()
			}
		}
	})
	times, err := standBy(ctx)
	<-ctx.Done()
	running.Wait()
	if err != nil {
		g.t.Error("the bystander:", err)
	}
	if !g.leader.Running() {
		return
	}
	if now := must(g.Head(g.t.Context())).Epoch; now != epoch {
		g.t.Errorf("the leader was deposed: epoch %d became %d", epoch, now)
	}
	for line := range strings.Lines(g.leader.Log()) {
		if strings.Contains(line, "level=WARN") {
			g.t.Log("the leader warned:", strings.TrimSpace(line))
		}
	}
	cpu, _ := g.usage()
	g.t.Logf("the leader: %.1f s of processor time, %d MiB", cpu-cpuBefore, peak>>20)
	if n := len(times); n > 0 {
		slices.Sort(times)
		ms := func(i int) time.Duration { return times[i].Round(100 * time.Microsecond) }
		g.t.Logf("the bystander: %d writes seen, median %v, p99 %v, slowest %v", n, ms(n/2), ms(n*99/100), ms(n-1))
	}
}
