package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Clients of a leader that is cut off stay with it until another node says that it is ready.
func TestASurvivorIsReadyForClientsAsSoonAsItHasANewLeader(t *testing.T) {
	tr := beginBulk(t, cluster.Config{Nodes: 3, Proxies: true})
	before, leader := tr.awaitAllVote(), tr.leader()
	conn := clustertest.Client(t, tr.follower().ClientAddress).ActiveConnection()
	views, err := conn.NewStream(tr.patience(), &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath)
	tr.must(err)
	tr.must(views.SendMsg(new(wrapperspb.BytesValue)))
	await := func(wanted func(*extension.View) bool) *extension.View {
		for {
			message := new(wrapperspb.StringValue)
			tr.must(views.RecvMsg(message))
			view, err := extension.DecodeView(message)
			if tr.must(err); wanted(view) {
				return view
			}
		}
	}
	await(func(v *extension.View) bool { return v.Ready })
	// Only a node that has been without a leader for seconds may say that its data is stale.
	cut := time.Now()
	tr.cluster.Isolate(leader)
	view := await(func(v *extension.View) bool { return v.Epoch > uint64(before.Epoch) && v.Leader != 0 })
	if !view.Ready && time.Since(cut) < 2*time.Second {
		t.Errorf("the survivor says %+v", view)
	}
}

const (
	// measuredFor is how long each fault lasts, and so the longest delay that can be seen.
	measuredFor = 15 * time.Second
	// fullPacketBytes is what one Ethernet packet carries.
	fullPacketBytes = 1448
)

// A valve relays connections, and can hold for good what their callers send.
type valve struct {
	address string
	// holdFrom, if not zero, is the size from which a read is held, with all that follows it.
	holdFrom atomic.Int64
}

func startValve(b *testing.B, target string) *valve {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { l.Close() })
	v := &valve{address: l.Addr().String()}
	pump := func(to, from net.Conn, holdFrom *atomic.Int64) {
		defer to.Close()
		buffer := make([]byte, 64<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			if size := holdFrom.Load(); size > 0 && int64(n) >= size {
				<-b.Context().Done()
				return
			}
			_, _ = to.Write(buffer[:n]) // the other pump finds the error
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", target); err == nil {
				go pump(far, near, &v.holdFrom)
				go pump(near, far, new(atomic.Int64))
			}
		}
	}()
	return v
}

// BenchmarkLeavingANode reports the longest delay of a put, a read and a watch's event while
// one node, or one proxy, fails in some way. Run it with -benchtime 1x.
func BenchmarkLeavingANode(b *testing.B) {
	for _, fault := range []string{"paused-leader", "isolated-leader", "isolated-follower", "held", "large-packets-held", "lagging-follower", "lost-proxy"} {
		b.Run(fault, func(b *testing.B) { measureLeaving(b, fault) })
	}
}

func measureLeaving(b *testing.B, fault string) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c, ctx := clustertest.Start(b, cluster.Config{Nodes: 3, Proxies: true}), clustertest.Context(b)
	leader, err := c.Leader(ctx)
	must(err)
	follower := c.Others(leader)[0]
	v := startValve(b, follower.ClientAddress)
	proxy, err := c.AddClientProxy(ctx, []string{v.address, leader.ClientAddress, c.Others(leader)[1].ClientAddress})
	must(err)
	connect := func() *clientv3.Client { return clustertest.Client(b, proxy.ClientAddress) }
	var lost *cluster.ClientProxy
	if fault == "lost-proxy" {
		var relayed []string
		for _, n := range c.Nodes() {
			address, err := c.RelayClients(n)
			must(err)
			relayed = append(relayed, address)
		}
		lost, err = c.AddClientProxy(ctx, relayed)
		must(err)
		connect = func() *clientv3.Client {
			both, err := client.New(clientv3.Config{Endpoints: []string{proxy.ClientAddress, lost.ClientAddress}, Logger: zap.NewNop()})
			must(err)
			b.Cleanup(func() { both.Close() })
			return both.Client
		}
	}

	running, stop := context.WithCancel(ctx)
	defer stop()
	var m delays
	m.start(running, connect, clustertest.Client(b, c.Others(leader)[1].ClientAddress))
	time.Sleep(3 * time.Second)
	switch fault {
	case "paused-leader":
		leader.Pause()
	case "isolated-leader":
		c.Isolate(leader)
	case "isolated-follower":
		c.Isolate(follower)
	case "held":
		v.holdFrom.Store(1)
	case "large-packets-held":
		v.holdFrom.Store(fullPacketBytes)
	case "lagging-follower":
		c.LimitLink(leader, follower, 100_000)
	case "lost-proxy":
		for _, n := range c.Nodes() {
			c.CutClients(n)
		}
	}
	time.Sleep(measuredFor)
	stop()
	m.clients.Wait()
	for unit, delay := range m.longest {
		b.ReportMetric(delay.Seconds(), unit)
	}
	b.ReportMetric(float64(m.failures.Load()), "failed")
	b.ReportMetric(0, "ns/op")
}

// delays are what some clients have suffered.
type delays struct {
	clients  sync.WaitGroup
	failures atomic.Int64

	mu      sync.Mutex // guards longest
	longest map[string]time.Duration
}

func (d *delays) note(unit string, since time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.longest[unit] = max(d.longest[unit], time.Since(since))
}

// start gives each kind of work connections of its own, so that one kind's timeouts do not rescue another.
func (d *delays) start(ctx context.Context, connect func() *clientv3.Client, announcer *clientv3.Client) {
	d.longest = map[string]time.Duration{}
	repeat := func(unit string, call func() error) {
		d.clients.Go(func() {
			for wait.Sleep(ctx, 10*time.Millisecond) == nil {
				began := time.Now()
				if call() != nil && ctx.Err() == nil {
					d.failures.Add(1)
				}
				d.note(unit, began)
			}
		})
	}
	repeat("s/direct-put", func() error {
		_, err := announcer.Put(ctx, "time", strconv.FormatInt(time.Now().UnixNano(), 10))
		return err
	})
	// The proxy deals connections out in turn, each at its first call. So every kind has two on each node.
	const perKind = 6
	var all []*clientv3.Client
	for i := range 3 * perKind {
		all = append(all, connect())
		_, _ = all[i].Get(ctx, "absent")
	}
	for i := range perKind {
		writer, reader, watcher := all[i], all[perKind+i], all[2*perKind+i]
		repeat("s/put", func() error {
			value := make([]byte, 2000)
			rand.Read(value)
			_, err := writer.Put(ctx, fmt.Sprint(i), string(value))
			return err
		})
		repeat("s/read", func() error {
			_, err := reader.Get(ctx, "absent")
			return err
		})
		events := watcher.Watch(ctx, "time", clientv3.WithCreatedNotify())
		<-events
		d.clients.Go(func() {
			newest := time.Now()
			for response := range events {
				for _, event := range response.Events {
					d.note("s/event", newest)
					nanoseconds, _ := strconv.ParseInt(string(event.Kv.Value), 10, 64)
					newest = time.Unix(0, nanoseconds)
				}
			}
			d.note("s/event", newest)
		})
	}
}
