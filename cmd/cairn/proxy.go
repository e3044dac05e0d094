package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/process/gctuner"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func proxyCommand() *cobra.Command {
	var (
		cfg      proxy.Config
		logs     logOptions
		profiles profileOptions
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
			logger, err := logs.logger(cmd)
			if err != nil {
				return err
			}
			if cfg.MemoryBytes == 0 {
				cfg.MemoryBytes, _ = node.DefaultMemory() // the warning is about what a node needs
			}
			cfg.Debug = profiles.handler()
			p, err := proxy.Listen(cfg, logger)
			if err != nil {
				return err
			}
			go gctuner.Run(cmd.Context(), cfg.MemoryBytes, func() int64 { return 0 }) // ends with the process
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
	clientTLSFlags(flags, (*embed.ClientTLS)(&cfg.ClientTLS))
	flags.BoolVar(&cfg.InsecureListen, "insecure-listen", false, "allow a --client-listen beyond loopback without TLS, or with --cert but no --trusted-ca-file")
	sizeFlag(flags, &cfg.MemoryBytes, "memory-bytes", 0, "memory that this proxy keeps within; no response may be over a quarter of it (default: the cgroup's limit, or the machine's memory)")
	sizeFlag(flags, &cfg.API.MaxRequestBytes, "max-request-bytes", etcdapi.DefaultMaxRequestBytes, "largest request; give the nodes' own figure")
	for _, r := range []admission.Resource{admission.Connections, admission.Streams} {
		flags.Int64Var(&cfg.API.Limits[r], r.Flag(), 0, fmt.Sprintf("most %v; one user or address may have three quarters", r)+fromMemory)
	}
	sizeFlag(flags, &cfg.API.Limits[admission.Bytes], admission.Bytes.Flag(), 0, "most bytes in flight; one address may have three quarters"+fromMemory)
	grpcServerFlag(flags, &cfg.API.GRPCServer)
	logs.flags(flags)
	profiles.flags(flags)
	return cmd
}
