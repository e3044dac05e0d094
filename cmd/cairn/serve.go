package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/process/fastclose"
	"github.com/cairn-kv/cairn/internal/process/gctuner"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// serveOptions are the flags of `cairn serve`. Most of them set a field of config directly.
type serveOptions struct {
	config          embed.Config
	bucketURL       string
	tokenSeconds    int
	peerCompression bool
	grpcServer      grpcserver.Implementation
	deathwatch      bool
	logs            logOptions
	profiles        profileOptions
}

func serveCommand() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. Nodes that are given the same bucket find each other through it, and form a cluster.\n\n" +
			"SIGTERM stops a node cleanly: it hands over if it leads, and leaves the voters.",
		Example: "  cairn serve --name a --bucket s3://my-bucket/prod --data-dir /var/lib/cairn",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("restore-period") {
				o.config.History.RestorePeriod = nil // its default depends on --retention
			}
			logger, err := o.logs.logger(cmd)
			if err != nil {
				return err
			}
			if err := o.validate(); err != nil {
				return err
			}
			config, err := o.embedConfig(cmd.Context(), logger.With("node", o.config.Name))
			if err != nil {
				return err
			}
			return serve(cmd.Context(), config, o.deathwatch)
		},
	}
	o.addFlags(cmd)
	return cmd
}

// validate checks the flags that package embed never sees, and refuses the zeroes that it would
// take for defaults. Package embed checks the rest.
func (o *serveOptions) validate() error {
	r := &o.config.Replication
	switch {
	case o.config.Name == "":
		return errors.New("--name must not be empty")
	case o.bucketURL == "":
		return errors.New("--bucket is required, as s3://BUCKET/PREFIX")
	case r.Lease == 0 || r.LeaderTimeout == 0 || r.FlushInterval == 0:
		return errors.New("--lease, --leader-timeout and --flush-interval must not be 0")
	case o.tokenSeconds < 0 || o.tokenSeconds > math.MaxInt32:
		return fmt.Errorf("--auth-token-ttl %d: give a number of seconds", o.tokenSeconds)
	}
	return nil
}

// embedConfig returns the configuration of a node that has the process to itself.
func (o *serveOptions) embedConfig(ctx context.Context, logger *slog.Logger) (config embed.Config, err error) {
	config = o.config
	config.Logger = logger
	config.DebugHandler = o.profiles.handler()
	config.AuthTokenTTL = time.Duration(o.tokenSeconds) * time.Second
	config.DisablePeerCompression = !o.peerCompression
	config.UseGRPCGo = o.grpcServer == grpcserver.GRPCGo
	if config.MemoryBytes == 0 {
		var warning error
		config.MemoryBytes, warning = node.DefaultMemory()
		if warning != nil {
			logger.Warn("the default of --memory-bytes may be more than this node can have", "error", warning)
		}
	}
	config.Bucket, err = s3.Open(ctx, o.bucketURL)
	return config, err
}

// serve runs a node until ctx ends. It adds the two things that only the owner of a process may
// do: it starts the fastclose watcher, and it tunes Go's runtime.
func serve(ctx context.Context, config embed.Config, deathwatch bool) error {
	if deathwatch {
		watcher := fastclose.Start(config.Logger)
		defer watcher.Stop()
		config.WrapClientListener = func(l *net.TCPListener) net.Listener { return watcher.Wrap(l, fastclose.Clients) }
		config.WrapPeerListener = func(l *net.TCPListener) net.Listener { return watcher.Wrap(l, fastclose.Peers) }
	}
	n, err := embed.Start(ctx, config)
	if err != nil {
		return err
	}
	// The tuner outlives ctx, because the node goes on working while it leaves the cluster.
	tuning, stopTuning := context.WithCancel(context.WithoutCancel(ctx))
	var tuner sync.WaitGroup
	defer tuner.Wait()
	defer stopTuning()
	tuner.Go(func() { gctuner.Run(tuning, config.MemoryBytes, n.MappedBytes) })
	return n.Wait()
}
