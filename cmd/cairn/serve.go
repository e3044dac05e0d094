package main

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/profiles"
)

func serveCommand() *cobra.Command {
	cfg := node.DefaultConfig()
	cfg.Host.TuneRuntime = true
	var logs logOptions
	var profiling bool
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. With no --bucket it is a cluster of its own, all of which is in --data-dir.\n" +
			"It makes that cluster only if it is given no settings at all, or --init-if-empty.\n\n" +
			"Nodes that are given the same bucket find each other through it, and form a cluster.\n" +
			"If the bucket holds none yet, they wait for `cairn init`.\n\n" +
			"SIGTERM stops a node cleanly: it hands over if it leads, and leaves the voters.",
		Example: "  cairn serve\n  cairn serve --name a --bucket s3://my-bucket/prod --data-dir /var/lib/cairn",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logger, err := logs.logger()
			if err != nil {
				return err
			}
			outliveHangups(logger)
			cfg.Host.LogLevel = &logs.level
			if err := completeConfig(&cfg, cmd.Flags()); err != nil {
				return err
			}
			if profiling {
				cfg.Host.Routes = profiles.Handle
			} else {
				runtime.MemProfileRate = 0 // nobody could read the samples
			}
			return node.Run(cmd.Context(), cfg, logger.With("node", cfg.Name))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	placeFlags(flags, &cfg)
	clientSecurityFlags(flags, &cfg)
	memoryFlags(flags, &cfg)
	replicationFlags(flags, &cfg.Protocol)
	historyFlags(flags, &cfg)
	limitFlags(flags, &cfg)
	logs.flags(flags)
	flags.BoolVar(&cfg.Host.Deathwatch, "deathwatch", true, "on Linux, keep a small second process that hangs up on everyone at once if this one is killed")
	// Profiles show where time and memory go. They are off because anyone who reaches the HTTP port could take them. Turn them on to
	// look into a slow or large node, on a private network. The gain is no figure, and what they cost was not measured.
	// journal/56-what-gives-way.md shows them in use.
	flags.BoolVar(&profiling, "enable-pprof", false, "serve Go's profiles at /debug/pprof/ on --http-listen")
	return cmd
}

// completeConfig sets what depends on which flags were given.
func completeConfig(cfg *node.Config, flags *pflag.FlagSet) error {
	given := flags.Changed
	if given("bucket") && cfg.Bucket == "" { // as from a variable that is not set
		return errors.New("--bucket is empty: give " + stores.Forms + ", or leave it out for a single node")
	}
	if cfg.Bucket == "" && !given("data-dir") {
		cfg.DataDir = node.FirstRunName + ".cairn"
	}
	// Any setting may have a slip, or come with a forgotten one, and so lead to an empty directory.
	cfg.InitIfEmpty = cfg.InitIfEmpty || flags.NFlag() == 0 && !hasSettingInEnvironment()
	cfg.FillDefaults(node.Given{
		Name: given("name"), Replicas: given("replicas"), FlushInterval: given("flush-interval"),
		Retention: given("retention"), RestorePeriod: given("restore-period"), DeleteGrace: given("delete-grace"), CacheBytes: given("cache-bytes"),
	})
	return nil
}

func placeFlags(flags *pflag.FlagSet, cfg *node.Config) {
	flags.StringVar(&cfg.Name, "name", "", "this node's name, unique in the cluster (default: the host's name, or \""+node.FirstRunName+"\" with no --bucket)")
	// With zones, the loss of one loses no confirmed write. There is no default because a node cannot tell where it is. Give it
	// whenever two nodes share a zone. See journal/480-a-seat-left-empty.md.
	flags.StringVar(&cfg.Protocol.Zone, "zone", "", "this node's availability zone; no zone gets a quorum of the voters, where the nodes allow it")
	flags.StringVar(&cfg.Bucket, "bucket", "", "the cluster's home: "+stores.Forms+" (default: a single node, with its bucket in --data-dir)")
	flags.StringVar(&cfg.DataDir, "data-dir", "", "directory for the local log and the cache (default with no --bucket: "+node.FirstRunName+".cairn)")
	// This gains a single node that starts by one command. It is off because a mistyped --data-dir, a volume that is not mounted or a
	// forgotten --bucket then gives an empty store. Give it to a node whose data is thrown away, or for one start.
	// See journal/bugs/bug-known-N12-a-slip-makes-an-empty-store.md.
	flags.BoolVar(&cfg.InitIfEmpty, "init-if-empty", false, "with no --bucket, make a new, empty store if --data-dir has none; left on, it makes one after a slip in the settings too")
	flags.Var((*keyPath)(&cfg.EncryptionKeyFile), keyFlagName, keyFlagUsage+"; reloaded when it changes")
	// This gains a node that needs only read access to the bucket, and serves while the cluster is down. It is off because such a node
	// lags, does not vote, and refuses writes and linearizable reads. Turn it on for readers that can use the past, or to save a
	// snapshot of a cluster that is down. The gain was not measured. See journal/bugs/bug-X9-a-read-only-node-is-asked-for-the-present.md.
	flags.BoolVar(&cfg.ReadOnly, "read-only", false, "serve what the bucket alone holds, and write nothing to it")
	// This gains a node that serves any amount of data from 5 GB of disk, and syncs no write. It is off because such a node cannot vote,
	// and fetches most values from other nodes. Give it to the nodes beyond --replicas. See journal/1050-light-nodes.md.
	flags.BoolVar(&cfg.Protocol.Light, "light", false, "serve clients without a vote or a log, and get large values from the full nodes; with enough disk, turn full if a voter is lost")
	flags.StringVar(&cfg.ClientListen, "client-listen", "127.0.0.1:2379", "address for etcd clients, or several with commas")
	flags.StringVar(&cfg.ClientAdvertise, "client-advertise", "", "URL that clients are told (default: from --client-listen)")
	flags.StringVar(&cfg.PeerListen, "peer-listen", "127.0.0.1:2380", "address for other nodes")
	flags.StringVar(&cfg.PeerAdvertise, "peer-advertise", "", "address that other nodes dial (default: --peer-listen)")
	flags.BoolVar(&cfg.PeerCompression, "peer-compression", cfg.PeerCompression, "compress what this node sends to the others, since traffic between zones is billed")
	flags.StringVar(&cfg.HTTPListen, "http-listen", "127.0.0.1:2381", "address for the status page, metrics and health checks")
	peerTLSFlags(flags, &cfg.PeerTLS)
}

func peerTLSFlags(flags *pflag.FlagSet, files *transport.Files) {
	// With these three a peer needs a certificate of yours, besides write access to the bucket. They are off because that access is
	// already the power to rewrite the cluster, and certificates must be issued and renewed. Give them where a policy demands your own
	// CA. Neither gain nor cost was measured. See journal/15-peer-streams.md.
	flags.StringVar(&files.CA, "peer-trusted-ca-file", "", "CA that peers' certificates must come from (default: trust the bucket alone)")
	flags.StringVar(&files.Cert, "peer-cert-file", "", "certificate to show to peers")
	flags.StringVar(&files.Key, "peer-key-file", "", "key of --peer-cert-file")
}

func clientTLSFlags(flags *pflag.FlagSet, tls *certs.Options) {
	// The first two turn on TLS, which keeps values and passwords from the network. The third admits only clients with a certificate,
	// and the fourth shuts out revoked ones. They are off because only the operator has the files. Give the first two whenever clients
	// come from other machines, and the others if clients have certificates.
	// See docs/operate/security.md and journal/811-switches-that-had-no-page.md.
	flags.StringVar(&tls.CertFile, "cert-file", "", "certificate to show to clients; like the next three files, reloaded when it changes")
	flags.StringVar(&tls.KeyFile, "key-file", "", "key of --cert-file")
	flags.StringVar(&tls.TrustedCAFile, "trusted-ca-file", "", "CA that every client must show a certificate from")
	flags.StringVar(&tls.ClientCRLFile, "client-crl-file", "", "list of revoked client certificates")
	flags.StringVar(&tls.MinVersion, "tls-min-version", "TLS1.2", "TLS1.2 or TLS1.3, for clients")
	flags.StringVar(&tls.CipherSuites, "cipher-suites", "", "the only ones that clients may use with TLS 1.2, with commas between them (default: Go's)")
}

func clientSecurityFlags(flags *pflag.FlagSet, cfg *node.Config) {
	clientTLSFlags(flags, &cfg.ClientTLS)
	// This spares clients passwords, and the nodes a bcrypt for each client that is new to them, as after a failover. It is off, as in
	// etcd, because whoever the CA signs for can then be any user. Turn it on for a fleet, with a CA that is for this cluster alone.
	// The gain was not measured. See journal/85-who-is-calling.md.
	flags.BoolVar(&cfg.API.ClientCertAuth, "client-cert-auth", false, "take a client certificate's common name as its user")
	flags.IntVar(&cfg.TokenSeconds, "auth-token-ttl", cfg.TokenSeconds, "`seconds` that a token stays good after its last use")
	// This gains a cluster that other machines can use without certificates. It is off because whoever is on the network can then read
	// and change all traffic. Turn it on only where the network is trusted, or something else encrypts it. What it saves was not
	// measured. See journal/420-strangers.md.
	flags.BoolVar(&cfg.InsecureListen, "insecure-listen", false, "trust the network: serve other machines without TLS, and without credentials while authentication is off")
}

// fromMemory ends the help of a flag whose default is a share of the node's memory.
const fromMemory = " (default: from --memory-bytes)"

func memoryFlags(flags *pflag.FlagSet, cfg *node.Config) {
	sizeFlag(flags, &cfg.MemoryBytes, "memory-bytes", 0, "memory that this node keeps within; its queues, caches and collector follow (default: the cgroup's limit, or the machine's memory)")
	sizeFlag(flags, &cfg.QuotaBytes, "quota-backend-bytes", 0, "live keys and values at which writes that add more are refused with NOSPACE (default: half of the disk of --data-dir)")
}

// ofCluster ends the help of a flag that is one of the cluster's settings.
const ofCluster = " (the cluster's: it changes once all nodes agree)"

func replicationFlags(flags *pflag.FlagSet, p *protocol.Config) {
	flags.IntVar(&p.Replicas, "replicas", p.Replicas, "most nodes that vote; the rest follow as learners"+ofCluster)
	// This gains a single node a put in under a millisecond instead of 100 ms or more, and a small bill for requests. It is off because a lost disk
	// then loses the last writes. Turn it on where that is better than running three nodes. See journal/600-a-first-run.md.
	flags.BoolVar(&p.ConfirmFromDisk, "confirm-from-disk", false, "while this is the only node, confirm writes from its disk, whose loss then loses those of the last --flush-interval; "+
		"makes the defaults --replicas 1 and --flush-interval "+node.ThriftyFlushInterval.String())
	flags.DurationVar(&p.Lease, "lease", p.Lease, "length of the leader lease")
	flags.DurationVar(&p.Periods.OutageLease, "outage-lease", p.Periods.OutageLease, "how long a quorum goes on confirming writes without the bucket; 0 stops them with --lease"+ofCluster)
	// protocol.Succession says what this gains, why it is off, and when to turn it on. See journal/700-the-line-of-succession.md.
	flags.TextVar(&p.Succession, "succession", p.Succession, "`when` a voter may replace the leader without the bucket: off, auto (while the bucket is slow or out) or always; "+
		"meanwhile, writes stop without a quorum")
	// This gains service within seconds when all nodes crash and only a majority returns. It is off because one disk that is rolled back
	// can then lose the last writes. Turn it on where no disk is ever restored from a snapshot or cloned. See journal/701-trusting-disks.md.
	flags.BoolVar(&p.TrustDisks, "trust-disks", false, "after a crash, count this node's disk for its vote, so that a majority goes on without the rest; "+
		"a disk that is rolled back or cloned may then lose the last writes")
	flags.DurationVar(&p.LeaderTimeout, "leader-timeout", p.LeaderTimeout, "how long a node may give no sign of life before it counts as dead; a leader is then replaced")
	flags.DurationVar(&p.FlushInterval, "flush-interval", p.FlushInterval, "how long a write that a quorum holds waits to be uploaded")
	sizeFlag(flags, &p.BacklogBytes, "backlog-bytes", 0, "writes, with the values that they replace, that the bucket may lack before more are delayed, not counting those that wait on the disks in an outage; while the bucket is slow to answer, only their memory counts"+fromMemory)
	sizeFlag(flags, &p.ChunkBytes, "chunk-bytes", 0, "size at which a chunk is uploaded without waiting"+fromMemory)
	sizeFlag(flags, &p.RecentBytes, "recent-bytes", 0, "newest writes, with the values that they replaced, kept in memory for followers and watchers; unless it is given, only 64 MiB outlast two minutes"+fromMemory)
	sizeFlag(flags, &p.DirectBytes, "direct-bytes", p.DirectBytes, "most that a leader sends its learners in a second; beyond it other nodes relay, as they always do within another --zone")
}

func historyFlags(flags *pflag.FlagSet, cfg *node.Config) {
	p := &cfg.Protocol.Periods
	flags.DurationVar(&p.Retention, "retention", p.Retention, "how long history is kept, not counting time without a leader, unless a client compacts it; 0 is for ever"+ofCluster)
	flags.DurationVar(&p.RestorePeriod, "restore-period", p.RestorePeriod, "how far back a restore can go, even past a compaction"+ofCluster)
	flags.DurationVar(&p.DeleteGrace, "delete-grace", p.DeleteGrace, "how long an object outlives the last head that named it"+ofCluster)
	sizeFlag(flags, &cfg.Policy.SnapshotBytes, "snapshot-bytes", cfg.Policy.SnapshotBytes, "least writes between two snapshots")
	sizeFlag(flags, &cfg.CacheBytes, "cache-bytes", cfg.CacheBytes, "local disk for history read from the bucket; with --light also for values, and by default 4GiB")
}

func limitFlags(flags *pflag.FlagSet, cfg *node.Config) {
	flags.DurationVar(&cfg.API.SlowCall, "slow-call", cfg.API.SlowCall, "log calls that take this long, two in five seconds at most; 0 logs none")
	flags.IntVar(&cfg.API.MaxTxnOps, "max-txn-ops", cfg.API.MaxTxnOps, "most operations in a transaction")
	sizeFlag(flags, &cfg.API.MaxRequestBytes, "max-request-bytes", cfg.API.MaxRequestBytes, "largest request")
	for r := range quota.Defaults {
		resource := quota.Resource(r)
		usage := fmt.Sprintf("most %v; one user or address may have three quarters", resource) + fromMemory
		if resource == quota.Bytes {
			sizeFlag(flags, &cfg.API.Limits[r], resource.Flag(), 0, usage)
		} else {
			flags.Int64Var(&cfg.API.Limits[r], resource.Flag(), 0, usage)
		}
	}
	flags.DurationVar(&cfg.Watch.ProgressInterval, "watch-progress-notify-interval", cfg.Watch.ProgressInterval, "time between progress notices to idle watchers")
}
