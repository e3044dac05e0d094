package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// proxyProcessorsMax is four times what a whole fleet's load takes. With more, the collector's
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
			outliveHangups(logger)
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
	// Naming the cluster lets the proxy start while most endpoints are down, and keeps it from settling on another cluster. It is off
	// because the id exists only once the cluster does, and a restore changes it. Give it if there are fewer than three endpoints, or
	// their addresses may be reused. The gain was not measured. See journal/175-one-cluster-for-life.md.
	flags.StringVar(&cfg.ClusterID, "cluster-id", "", "serve only this cluster, named as by cairn status (default: the one that most endpoints lead to at the start)")
	// This keeps calls and events from crossing between zones, which clouds charge for. It is off because a proxy cannot know its zone, and
	// because all its streams must then move when one node dies. Give it if clients are in every zone. With three zones it spares two
	// thirds of the clients' bytes the crossing. See journal/671-clients-spread-and-keep-to-their-zone.md.
	flags.StringVar(&cfg.API.Zone, "zone", "", "this proxy's availability zone; nodes with the same --zone are preferred while they keep up")
	flags.StringVar(&cfg.ClientListen, "client-listen", "127.0.0.1:23790", "address for etcd clients, or several with commas")
	flags.StringSliceVar(&cfg.ClientAdvertise, "client-advertise", nil, "URLs that the member list gives for every node (default: the address that the caller reached)")
	// This gains metrics and health checks for callers that have no certificate. It is off because the client port serves them too.
	// Give it if that port demands certificates, or for --enable-pprof. See journal/811-switches-that-had-no-page.md.
	flags.StringVar(&cfg.HTTPListen, "http-listen", "", "one more address for metrics and health checks, without TLS")
	flags.StringVar(&cfg.NodeTLS.CAFile, "cacert", "", "CA of the nodes' certificates; like the next two files, read for each connection")
	flags.StringVar(&cfg.NodeTLS.CertFile, "cert", "", "certificate to show to the nodes")
	flags.StringVar(&cfg.NodeTLS.KeyFile, "key", "", "key of --cert")
	// This lets a client that is known by its certificate keep its user behind the proxy. It is off because everyone who reaches the
	// proxy then has that user's rights. Turn it on for a sidecar that has its one client's certificate.
	// See journal/811-switches-that-had-no-page.md.
	flags.BoolVar(&cfg.LendIdentity, "lend-identity", false, "let every caller without a token act as the user that --cert names")
	clientTLSFlags(flags, &cfg.ClientTLS)
	// This gains a proxy that other machines can use without certificates. It is off because they could then reach, through it, nodes
	// that would refuse them. Turn it on only where the network is trusted. What it saves was not measured.
	// See journal/420-strangers.md.
	flags.BoolVar(&cfg.InsecureListen, "insecure-listen", false, "trust the network: serve other machines without TLS, and let their callers in as the proxy itself is let in")
	sizeFlag(flags, &cfg.API.MaxRequestBytes, "max-request-bytes", frontend.DefaultMaxRequestBytes, "largest request; give the nodes' own figure")
	for _, r := range []quota.Resource{quota.Connections, quota.Streams} {
		flags.Int64Var(&cfg.API.Limits[r], r.Flag(), quota.Defaults[r], fmt.Sprintf("most %v; one user or address may have three quarters", r))
	}
	sizeFlag(flags, &cfg.API.Limits[quota.Bytes], quota.Bytes.Flag(), quota.Defaults[quota.Bytes], "most bytes in flight; one address may have three quarters")
	logs.flags(flags)
	// Profiles show where time and memory go. They are off because anyone who reaches --http-listen could take them. Turn them on to
	// look into a slow or large proxy, on a private network. The gain is no figure, and what they cost was not measured.
	// journal/142-watches-pass-through-the-proxy.md has a profile of the proxy.
	flags.BoolVar(&cfg.Profiling, "enable-pprof", false, "serve Go's profiles at /debug/pprof/ on --http-listen")
	return cmd
}
