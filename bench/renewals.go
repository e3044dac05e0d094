package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/bench/internal/system"
)

const renewedTTL = 60

type renewalsRun struct {
	System    string       `json:"system"`
	PerSecond float64      `json:"per_second"`
	P50Millis float64      `json:"p50_ms"`
	P99Millis float64      `json:"p99_ms"`
	Usage     system.Usage `json:"usage"`
}

type renewals struct {
	options
	systems  []string
	callers  int
	once     bool
	duration time.Duration
}

func renewalsCommand() *cobra.Command {
	var b renewals
	cmd := b.command("renewals", "Measure how fast key leases are renewed, by callers that each wait for their answer", b.run)
	b.addSystemFlags(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&b.systems, "systems", []string{system.Cairn, system.Etcd}, "what to measure, in order; a name may be repeated")
	f.IntVar(&b.callers, "callers", 96, "how many callers, each with a lease, are spread over the nodes")
	// This shows what etcd's KeepAliveOnce costs. It is off because holders keep a stream open. Give it to size
	// a fleet that does not: see journal/455-renewals-leave-the-log.md.
	f.BoolVar(&b.once, "once", false, "open a stream for each renewal")
	f.DurationVar(&b.duration, "duration", 10*time.Second, "how long to measure each system")
	return cmd
}

func (b *renewals) run(ctx context.Context) error {
	if b.callers < 1 || b.duration <= 0 || len(b.systems) == 0 {
		return errors.New("--callers and --duration must be positive, and --systems must name one")
	}
	if err := checkChoices("systems", b.systems, []string{system.Cairn, system.Etcd}); err != nil {
		return err
	}
	b.anyDisk = true // no fleet is loaded
	rows := table{{"", "renewals a second", "p50 ms", "p99 ms", "nodes' CPU µs each", "callers' CPU µs each"}}
	for _, name := range b.systems {
		r := renewalsRun{System: name}
		if err := b.withSystem(ctx, name, 0, func(s *system.System) error { return b.measure(ctx, s, &r) }); err != nil {
			return err
		}
		b.report.Renewals = append(b.report.Renewals, r)
		rows = append(rows, []string{name, number(r.PerSecond), number(r.P50Millis), number(r.P99Millis),
			number(1e6 * r.Usage.Cores / r.PerSecond), number(1e6 * r.Usage.GeneratorCores / r.PerSecond)})
	}
	rows.print()
	fmt.Printf("headline: renewals_per_second=%s\n", number(b.report.Renewals[0].PerSecond))
	return nil
}

func (b *renewals) measure(ctx context.Context, s *system.System, r *renewalsRun) (err error) {
	var nodes []pb.LeaseClient
	for _, endpoint := range s.Endpoints {
		conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return err
		}
		defer conn.Close()
		nodes = append(nodes, pb.NewLeaseClient(conn))
	}
	for i := range b.callers {
		if _, err := nodes[0].LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(i + 1), TTL: renewedTTL}); err != nil {
			return err
		}
	}
	latencies := make([][]time.Duration, b.callers)
	play := func(d time.Duration) error {
		callers, ctx := errgroup.WithContext(ctx)
		end := time.Now().Add(d)
		for i := range b.callers {
			callers.Go(func() (err error) {
				latencies[i], err = b.renewUntil(ctx, nodes[i%len(nodes)], int64(i+1), end)
				return err
			})
		}
		return callers.Wait()
	}
	if err := play(b.warmUp); err != nil {
		return err
	}
	if r.Usage, err = s.Measure(ctx, func() error { return play(b.duration) }); err != nil {
		return err
	}
	all := slices.Concat(latencies...)
	if len(all) == 0 {
		return errors.New("nothing was renewed: give a longer --duration")
	}
	slices.Sort(all)
	r.PerSecond = float64(len(all)) / b.duration.Seconds()
	r.P50Millis, r.P99Millis = 1e3*all[len(all)/2].Seconds(), 1e3*all[len(all)*99/100].Seconds()
	return nil
}

// renewUntil renews one lease again and again, and returns how long each took. Every answer must have the whole TTL.
func (b *renewals) renewUntil(ctx context.Context, node pb.LeaseClient, id int64, end time.Time) (took []time.Duration, err error) {
	useStream := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		began := time.Now()
		stream, err := node.LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		for ; began.Before(end); began = time.Now() {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv reports the cause
			answer, err := stream.Recv()
			if err != nil {
				return err
			}
			if answer.ID != id || answer.TTL != renewedTTL {
				return fmt.Errorf("the renewal of lease %d was answered with %v", id, answer)
			}
			took = append(took, time.Since(began))
			if b.once {
				break
			}
		}
		return nil
	}
	for err == nil && time.Now().Before(end) {
		err = useStream()
	}
	return took, err
}
