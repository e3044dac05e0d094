package abuse

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
)

// A route is how a client reaches the cluster, and as whom.
type route struct {
	Endpoints []string
	Package   bool   // it uses package client
	User      string // is also the password
	Host      byte   // ends its loopback address
	Timeout   time.Duration
}

func (r route) connect() *clientv3.Client {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, r.Host)}}
	config := clientv3.Config{
		Endpoints: r.Endpoints, Username: r.User, Password: r.User, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		})},
	}
	if r.Package {
		return must(client.New(config)).Client
	}
	return must(clientv3.New(config))
}

// modestVariable, if set, makes the test binary a modest client on that route. It is a process of its own, as a bystander is.
const modestVariable = "CAIRN_ABUSE_MODEST"

const (
	// It makes a compare-and-set each writeInterval, whether or not the last has ended, and reads every second one back.
	modestKeys     = 4000
	modestLeases   = 3
	modestLeaseTTL = 10 // seconds
)

// An experience is what a modest client saw.
type experience struct {
	Writes, Events []time.Duration // from when a write was due, to its answer and to its event
	Failures       []string
}

func (r route) beModest() {
	var (
		c     = r.connect()
		mu    sync.Mutex // guards what follows
		e     experience
		dueAt = map[string]time.Time{} // by value
		calls sync.WaitGroup
	)
	fail := func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		e.Failures = append(e.Failures, fmt.Sprintf(format, args...))
	}
	leases := make([]clientv3.LeaseID, modestLeases)
	for i := range leases {
		leases[i] = must(c.Grant(c.Ctx(), modestLeaseTTL)).ID
		renewals := must(c.KeepAlive(c.Ctx(), leases[i]))
		go func() {
			for range renewals {
			}
			fail("it has given up a lease")
		}()
	}
	prefix := fmt.Sprintf("bystander/%d/", os.Getpid())
	events := c.Watch(c.Ctx(), prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	go func() {
		for response := range events {
			mu.Lock()
			for _, event := range response.Events {
				if due, expected := dueAt[string(event.Kv.Value)]; expected {
					e.Events = append(e.Events, time.Since(due))
					delete(dueAt, string(event.Kv.Value))
				} else {
					e.Failures = append(e.Failures, fmt.Sprint("an event too many: ", event))
				}
			}
			mu.Unlock()
		}
	}()
	revisions := make([]int64, modestKeys)
	swap := func(n int, due time.Time) {
		ctx, cancel := context.WithTimeout(c.Ctx(), r.Timeout)
		defer cancel()
		key, value := prefix+strconv.Itoa(n%modestKeys), strconv.Itoa(n)
		mu.Lock()
		dueAt[value] = due
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revisions[n%modestKeys])
		mu.Unlock()
		response, err := c.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, value)).Commit()
		if err != nil || !response.Succeeded {
			fail("a compare-and-set: %v", err)
			return
		}
		mu.Lock()
		e.Writes, revisions[n%modestKeys] = append(e.Writes, time.Since(due)), response.Header.Revision
		mu.Unlock()
		if n%2 == 0 {
			if got, err := c.Get(ctx, key); err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value {
				fail("a read of %s: %v, %v", value, got, err)
			}
		}
	}

	// It says that it is ready, and goes on until its input ends.
	must(fmt.Println())
	noise, end := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error is an end too
		end()
	}()
	for n, due := 0, time.Now(); noise.Err() == nil; n, due = n+1, due.Add(writeInterval) {
		time.Sleep(time.Until(due))
		calls.Go(func() { swap(n, due) })
	}
	calls.Wait()
	for _, id := range leases {
		if left, err := c.TimeToLive(c.Ctx(), id); err != nil || left.TTL < 0 {
			fail("a lease is lost: %v", err)
		}
	}
	mu.Lock()
	for began := time.Now(); len(e.Events) < len(e.Writes) && time.Since(began) < r.Timeout; mu.Lock() {
		mu.Unlock()
		time.Sleep(writeInterval)
	}
	if len(e.Events) < len(e.Writes) {
		e.Failures = append(e.Failures, fmt.Sprintf("%d writes gave %d events", len(e.Writes), len(e.Events)))
	}
	must(0, json.NewEncoder(os.Stdout).Encode(e))
}

// startModest returns what ends it.
func (g target) startModest(r route) (end func() experience) {
	process := exec.CommandContext(g.t.Context(), must(os.Executable()))
	process.Env, process.Stderr = append(os.Environ(), modestVariable+"="+string(must(json.Marshal(r)))), os.Stderr
	input, output := must(process.StdinPipe()), must(process.StdoutPipe())
	must(0, process.Start())
	must(output.Read(make([]byte, 1)))
	return func() (e experience) {
		input.Close()
		must(0, json.NewDecoder(output).Decode(&e))
		must(0, process.Wait())
		return e
	}
}

// percentile sorts times, and returns 0 if there are none.
func percentile(times []time.Duration, p int) time.Duration {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[(len(times)-1)*p/100].Round(100 * time.Microsecond)
}
