package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/bench/internal/leases"
	"github.com/cairn-kv/cairn/bench/internal/load"
)

// holderProcessors keeps the holders' collector from taking the servers' cores.
const holderProcessors = 2

// keyLeases are those that a fleet's machines keep beside its load. They have a process of their own, as they would be on other machines.
type keyLeases struct {
	ttl     time.Duration
	lapsing float64
}

func (k *keyLeases) addFlags(f *pflag.FlagSet) {
	f.DurationVar(&k.ttl, "key-leases", 0, "have each machine keep a key under a key lease with this TTL, in whole seconds")
	f.Float64Var(&k.lapsing, "lapsing", 0, "the share of those machines that never renew, and take a new lease whenever theirs expires")
}

// during runs work while so many machines keep their leases, over so many connections.
func (k *keyLeases) during(ctx context.Context, endpoints []string, machines, connections int, work func() error) error {
	switch {
	case k.ttl < 0 || k.ttl%time.Second != 0 || k.lapsing < 0 || k.lapsing > 1 || k.ttl == 0 && k.lapsing > 0:
		return errors.New("--key-leases must be whole seconds, and --lapsing from 0 to 1 and given with it")
	case k.ttl == 0:
		return work()
	}
	stop, err := startChild(ctx, "lease-holders", "--endpoints", strings.Join(endpoints, ","), "--ttl", k.ttl.String(),
		"--machines", fmt.Sprint(machines), "--lapsing", fmt.Sprint(int(k.lapsing*float64(machines))), "--connections", fmt.Sprint(connections))
	if err != nil {
		return err
	}
	return errors.Join(work(), stop())
}

func leaseHoldersCommand() *cobra.Command {
	var (
		fleet       leases.Fleet
		endpoints   []string
		connections int
	)
	cmd := &cobra.Command{
		Use: "lease-holders", Short: "Grant key leases, print a line, and keep them until standard input ends", Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			runtime.GOMAXPROCS(holderProcessors)
			for i := range connections {
				conn, err := load.Dial(endpoints[i%len(endpoints)])
				if err != nil {
					return err
				}
				fleet.Conns = append(fleet.Conns, conn)
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			go func() {
				defer cancel()
				_, _ = io.Copy(io.Discard, os.Stdin)
			}()
			defer func() {
				log.Printf("  key leases: %d renewals, %d expiries", fleet.Renewals.Load(), fleet.Expiries.Load())
			}()
			return fleet.Run(ctx, func() { fmt.Println("holding") })
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the servers")
	f.IntVar(&connections, "connections", 1, "how many connections the machines share")
	f.IntVar(&fleet.Machines, "machines", 1, "how many leases")
	f.IntVar(&fleet.Lapsing, "lapsing", 0, "how many of them are never renewed")
	f.DurationVar(&fleet.TTL, "ttl", 10*time.Second, "their TTL")
	return cmd
}
