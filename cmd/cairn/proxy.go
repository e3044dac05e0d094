package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/proxy"
	"github.com/cairn-kv/cairn/internal/quota"
)

// proxyProcessorsMax is twice what a whole fleet's load takes. With more, the collector's
// idle workers crowd out the calls: on 32 cores a proxy took half as much CPU again.
const proxyProcessorsMax = 8

func proxyCommand() *cobra.Command {
	var (
		cfg  proxy.Config
		logs logOptions
	)
	cmd := &cobra.Command{
		Use:   "proxy",
		Short: "Give unchanged clients a quick failover, from beside them",
		Long: "Serve etcd's API by forwarding it to the cluster. When a node dies, calls and watches go on at another,\n" +
			"and each write is applied exactly once. Run it on its clients' machine, or in their pod.\n\n" +
			"It keeps no data and needs no bucket. /livez, /readyz and /metrics are on the client port too.",
		Example: "  cairn proxy --endpoints a.internal:2379,b.internal:2379,c.internal:2379 --cacert ca.crt",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logger, err := logs.logger()
			if err != nil {
				return err
			}
			if _, given := os.LookupEnv("GOMAXPROCS"); !given && runtime.GOMAXPROCS(0) > proxyProcessorsMax {
				runtime.GOMAXPROCS(proxyProcessorsMax)
			}
			p, err := proxy.Listen(cfg, logger)
			if err != nil {
				return err
			}
			return p.Serve(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&cfg.Endpoints, "endpoints", nil, "client addresses of some of the cluster's nodes; the rest are found")
	flags.StringVar(&cfg.ClusterID, "cluster-id", "", "serve only this cluster, named as by cairn status (default: the one that most endpoints lead to at the start)")
	flags.StringVar(&cfg.ClientListen, "client-listen", "127.0.0.1:23790", "address for etcd clients")
	flags.StringSliceVar(&cfg.ClientAdvertise, "client-advertise", nil, "URLs that the member list gives for every node (default: the address that the caller reached)")
	flags.StringVar(&cfg.HTTPListen, "http-listen", "", "one more address for metrics and health checks, without TLS")
	flags.StringVar(&cfg.NodeTLS.CAFile, "cacert", "", "CA of the nodes' certificates; like the next two files, read for each connection")
	flags.StringVar(&cfg.NodeTLS.CertFile, "cert", "", "certificate to show to the nodes")
	flags.StringVar(&cfg.NodeTLS.KeyFile, "key", "", "key of --cert")
	flags.BoolVar(&cfg.LendIdentity, "lend-identity", false, "let every caller without a token act as the user that --cert names")
	clientTLSFlags(flags, &cfg.ClientTLS)
	flags.BoolVar(&cfg.InsecureListen, "insecure-listen", false, "allow a --client-listen beyond loopback without TLS, or with --cert but no --trusted-ca-file")
	sizeFlag(flags, &cfg.API.MaxRequestBytes, "max-request-bytes", etcdapi.DefaultMaxRequestBytes, "largest request; give the nodes' own figure")
	for _, r := range []quota.Resource{quota.Connections, quota.Streams} {
		flags.Int64Var(&cfg.API.Limits[r], r.Flag(), quota.Defaults[r], fmt.Sprintf("most %v; one user or address may have three quarters", r))
	}
	sizeFlag(flags, &cfg.API.Limits[quota.Bytes], quota.Bytes.Flag(), quota.Defaults[quota.Bytes], "most bytes in flight; one address may have three quarters")
	logs.flags(flags)
	flags.BoolVar(&cfg.Profiling, "enable-pprof", false, "serve Go's profiles at /debug/pprof/ on --http-listen")
	return cmd
}
