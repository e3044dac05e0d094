package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// clientsPerProcess keeps a process's sockets within a usual limit on open files.
const clientsPerProcess = 2000

type idleResult struct {
	Clients int          `json:"clients"`
	Without system.Usage `json:"without"`
	With    system.Usage `json:"with"`
}

type idleFleet struct {
	options
	clients  int
	duration time.Duration
}

func idleCommand() *cobra.Command {
	var f idleFleet
	cmd := f.command("idle", "Measure what idle users of package client, each with one watch, cost the nodes", func(ctx context.Context) error {
		return f.withSystem(ctx, system.Cairn, 0, func(s *system.System) error { return f.measure(ctx, s) })
	})
	f.addSystemFlags(cmd)
	cmd.Flags().IntVar(&f.clients, "clients", 12_000, "how many clients to connect")
	cmd.Flags().DurationVar(&f.duration, "duration", time.Minute, "how long to measure with them; a quarter of it is measured without")
	return cmd
}

func (f *idleFleet) measure(ctx context.Context, s *system.System) (err error) {
	r := &idleResult{Clients: f.clients}
	f.report.Idle = r
	if r.Without, err = s.Measure(ctx, func() error { return wait.Sleep(ctx, f.duration/4) }); err != nil {
		return err
	}
	if err := withIdleClients(ctx, s.Endpoints, f.clients, func() (err error) {
		if err := wait.Sleep(ctx, f.warmUp); err != nil {
			return err
		}
		r.With, err = s.Measure(ctx, func() error { return wait.Sleep(ctx, f.duration) })
		return err
	}); err != nil {
		return err
	}
	table{
		{"", "nodes' cores", "largest node's MB"},
		{"no clients", number(r.Without.Cores), number(r.Without.MemoryBytes / 1e6)},
		{fmt.Sprint(f.clients, " idle clients"), number(r.With.Cores), number(r.With.MemoryBytes / 1e6)},
	}.print()
	fmt.Printf("headline: idle_cores=%s\n", number(r.With.Cores))
	return nil
}

// withIdleClients runs work while that many idle clients are connected.
func withIdleClients(ctx context.Context, endpoints []string, count int, work func() error) (err error) {
	for left := count; left > 0; left -= clientsPerProcess {
		log.Printf("  %d idle clients to connect", left)
		stop, startErr := startChild(ctx, "idle-clients", "--endpoints", strings.Join(endpoints, ","), "--count", fmt.Sprint(min(left, clientsPerProcess)))
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	return work()
}

// startChild runs one of this program's hidden commands, and returns once that has printed a line. It ends with its standard input.
func startChild(ctx context.Context, args ...string) (stop func() error, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Stderr = os.Stderr
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	stop = func() error { return errors.Join(input.Close(), cmd.Wait()) }
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}

func idleClientsCommand() *cobra.Command {
	var (
		endpoints []string
		count     int
	)
	cmd := &cobra.Command{
		Use: "idle-clients", Short: "Connect clients, print a line, and stay until standard input ends", Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var connecting errgroup.Group
			connecting.SetLimit(16)
			for i := range count {
				connecting.Go(func() error {
					c, err := packageClient(endpoints)
					if err != nil {
						return err
					}
					if created := <-c.Watch(cmd.Context(), fmt.Sprint("/idle/", os.Getpid(), "/", i), clientv3.WithCreatedNotify()); !created.Created {
						return errors.Join(errors.New("a watch was not created"), created.Err())
					}
					return nil
				})
			}
			if err := connecting.Wait(); err != nil {
				return err
			}
			fmt.Println("watching")
			_, err := io.Copy(io.Discard, os.Stdin)
			return err
		},
	}
	cmd.Flags().StringSliceVar(&endpoints, "endpoints", nil, "the servers")
	cmd.Flags().IntVar(&count, "count", 1, "how many clients")
	return cmd
}
