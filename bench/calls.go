package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bench/internal/calls"
	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/client"
)

// The ways to make a call. Beside Cairn's proxy runs etcd's, and beside package client, etcd's client.
const (
	direct, secure, proxied, packaged, overJSON = "direct", "secure", "proxy", "package", "json"
)

var ways = []string{direct, secure, proxied, packaged, overJSON}

// benchUser makes the calls when there are users.
const benchUser = "bench"

// A callRun has the medians of a call's rounds, Cairn's first and etcd's second.
type callRun struct {
	Way       string     `json:"way"`
	Call      string     `json:"call"`
	Millis    [2]float64 `json:"alone_ms"`
	PerSecond [2]float64 `json:"per_second"`
}

// speed returns how many times as quick as etcd Cairn is, alone and with many callers, or 0 if that was not measured.
func (r callRun) speed() (alone, together float64) {
	if r.PerSecond[1] > 0 {
		together = r.PerSecond[0] / r.PerSecond[1]
	}
	return r.Millis[1] / r.Millis[0], together
}

func (r callRun) worstSpeed() float64 {
	alone, together := r.speed()
	return min(alone, cmp.Or(together, alone))
}

type callsBench struct {
	options
	ways, calls     []string
	rounds, clients int
	duration        time.Duration
}

func callsCommand() *cobra.Command {
	var b callsBench
	cmd := b.command("calls", "Time every call beside etcd, alone and with many callers, in each way that it can be made", b.run)
	b.addSystemFlags(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&b.ways, "ways", ways, "how to make the calls; secure is with TLS and users")
	f.StringSliceVar(&b.calls, "calls", callNames(), "which calls to time")
	f.IntVar(&b.rounds, "rounds", 3, "how often each system takes its turn")
	f.IntVar(&b.clients, "clients", 8, "how many clients the callers share")
	f.DurationVar(&b.duration, "duration", 300*time.Millisecond, "how long a turn lasts")
	return cmd
}

func callNames() (names []string) {
	for _, c := range calls.All {
		names = append(names, c.Name)
	}
	return names
}

func (b *callsBench) run(ctx context.Context) error {
	if b.rounds < 1 || b.clients < 1 || b.duration <= 0 {
		return errors.New("--rounds, --clients and --duration must be positive")
	}
	if err := errors.Join(checkChoices("ways", b.ways, ways), checkChoices("calls", b.calls, callNames())); err != nil {
		return err
	}
	b.anyDisk = true // no fleet is loaded
	for _, way := range b.ways {
		b.system.TLS = way == secure
		if err := b.withCallers(ctx, system.Cairn, way, func(cairn []grpc.ClientConnInterface) error {
			return b.withCallers(ctx, system.Etcd, way, func(etcd []grpc.ClientConnInterface) error { return b.measure(ctx, way, cairn, etcd) })
		}); err != nil {
			return err
		}
	}
	if len(b.report.Calls) == 0 {
		return errors.New("none of --calls can be made in any of --ways")
	}
	b.print()
	return nil
}

// withCallers runs work with connections to a fresh system that holds the keys for the reads.
func (b *callsBench) withCallers(ctx context.Context, name, way string, work func([]grpc.ClientConnInterface) error) error {
	return b.withSystem(ctx, name, 0, func(s *system.System) error {
		config := clientConfig(s.Endpoints)
		config.TLS = s.ClientTLS()
		if err := prepareForCalls(ctx, &config, way); err != nil {
			return err
		}
		if way == proxied {
			address, _, err := s.StartProxy(ctx)
			if err != nil {
				return err
			}
			config.Endpoints = []string{address}
		}
		var conns []grpc.ClientConnInterface
		for range b.clients {
			conn, err := dialForCalls(name, way, config)
			if err != nil {
				return err
			}
			defer conn.Close()
			conns = append(conns, conn)
		}
		return work(conns)
	})
}

// prepareForCalls loads the keys and, if the way needs users, gives config a token.
// With a password instead, etcd's client would sign in again for each stream.
func prepareForCalls(ctx context.Context, config *clientv3.Config, way string) error {
	c, err := clientv3.New(*config)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := calls.Load(ctx, c.ActiveConnection()); err != nil || way != secure {
		return err
	}
	if err := calls.AddUsers(ctx, c.ActiveConnection(), benchUser); err != nil {
		return err
	}
	signed, err := c.Authenticate(ctx, benchUser, benchUser)
	if err == nil {
		config.Token = signed.Token
	}
	return err
}

func dialForCalls(name, way string, config clientv3.Config) (load.Conn, error) {
	config.DialOptions = []grpc.DialOption{grpc.WithDefaultCallOptions(load.EtcdCallOptions...)}
	switch {
	case way == overJSON:
		return calls.NewJSON(config.Endpoints), nil
	case way == packaged && name == system.Cairn:
		c, err := client.New(config)
		if err != nil {
			return nil, err
		}
		return connOf(c.Client, nil)
	}
	return connOf(clientv3.New(config))
}

func (b *callsBench) measure(ctx context.Context, way string, systems ...[]grpc.ClientConnInterface) error {
	for _, call := range calls.All {
		if !slices.Contains(b.calls, call.Name) || call.Root && way == secure || call.Duplex && way == overJSON || call.Unproxied && way == proxied {
			continue
		}
		var millis, rates [2][]float64
		for range b.rounds {
			for i, conns := range systems {
				alone, err := call.Measure(ctx, conns, 1, b.duration)
				var together calls.Result
				if err == nil && call.Callers > 0 {
					together, err = call.Measure(ctx, conns, call.Callers, b.duration)
				}
				if err != nil {
					return fmt.Errorf("%s, %s: %w", []string{system.Cairn, system.Etcd}[i], way, err)
				}
				millis[i], rates[i] = append(millis[i], milliseconds(alone.Median)), append(rates[i], together.PerSecond)
			}
		}
		r := callRun{way, call.Name, [2]float64{median(millis[0]), median(millis[1])}, [2]float64{median(rates[0]), median(rates[1])}}
		b.report.Calls = append(b.report.Calls, r)
		log.Printf("  %s %s: %.2f times etcd's speed", way, call.Name, r.worstSpeed())
	}
	return nil
}

// print gives every row, and then those in which Cairn is slower, the worst last.
func (b *callsBench) print() {
	t := table{{"way", "call", "alone, ms", "etcd's", "speed", "a second", "etcd's", "speed"}}
	for _, r := range b.report.Calls {
		alone, together := r.speed()
		row := []string{r.Way, r.Call, number(r.Millis[0]), number(r.Millis[1]), fmt.Sprintf("%.2f", alone)}
		if together > 0 {
			row = append(row, number(r.PerSecond[0]), number(r.PerSecond[1]), fmt.Sprintf("%.2f", together))
		} else {
			row = append(row, "-", "-", "-")
		}
		t.add(row...)
	}
	t.print()
	sorted := slices.SortedFunc(slices.Values(b.report.Calls), func(a, b callRun) int { return cmp.Compare(b.worstSpeed(), a.worstSpeed()) })
	slower := 0
	for _, r := range sorted {
		if alone, together := r.speed(); r.worstSpeed() < 1 {
			fmt.Printf("slower: %s %s %.2f %.2f\n", r.Way, r.Call, alone, together)
			slower++
		}
	}
	fmt.Printf("headline: rows=%d slower=%d median_speed=%.2f worst_speed=%.2f\n",
		len(sorted), slower, sorted[len(sorted)/2].worstSpeed(), sorted[len(sorted)-1].worstSpeed())
}
