package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/watch"
)

// fromMemory ends the help of a flag whose default is a share of the node's memory.
const fromMemory = " (default: from --memory-bytes)"

// byAgreement ends the help of a flag that is one of the cluster's settings.
const byAgreement = "; takes effect once all live nodes agree"

func (o *serveOptions) addFlags(cmd *cobra.Command) {
	addFlagGroup(cmd, "Getting started", o.basicFlags)
	addFlagGroup(cmd, "Network", o.networkFlags)
	addFlagGroup(cmd, "Security", o.securityFlags)
	addFlagGroup(cmd, "Memory and disk", o.capacityFlags)
	addFlagGroup(cmd, "Replication", o.replicationFlags)
	addFlagGroup(cmd, "History", o.historyFlags)
	addFlagGroup(cmd, "Limits on clients", o.limitFlags)
	addFlagGroup(cmd, "Logs and the process", o.processFlags)
}

func (o *serveOptions) basicFlags(flags *pflag.FlagSet) {
	c := &o.config
	hostname, _ := os.Hostname() // if there is none, --name is required
	flags.StringVar(&o.bucketURL, "bucket", "", "the cluster's home: s3://BUCKET/PREFIX[?endpoint=http://HOST:PORT] (required)")
	flags.StringVar(&c.DataDir, "data-dir", "", "directory for the local log and the cache (required, unless --read-only)")
	flags.StringVar(&c.Name, "name", hostname, "this node's name, unique in the cluster (default: the host's name)")
	flags.Lookup("name").DefValue = "" // so that the help is the same on every machine
	flags.StringVar(&c.ClientListen, "client-listen", "127.0.0.1:2379", "address for etcd clients")
	flags.StringVar(&c.PeerListen, "peer-listen", "127.0.0.1:2380", "address for other nodes")
	flags.StringVar(&c.HTTPListen, "http-listen", "127.0.0.1:2381", "address for the status page, metrics and health checks")
}

func (o *serveOptions) networkFlags(flags *pflag.FlagSet) {
	c := &o.config
	flags.StringVar(&c.ClientAdvertise, "client-advertise", "", "URL that clients are told (default: from --client-listen)")
	flags.StringVar(&c.PeerAdvertise, "peer-advertise", "", "address that other nodes dial (default: --peer-listen)")
	flags.BoolVar(&o.peerCompression, "peer-compression", true, "compress keys and small values on the way to other nodes, as large values always are, since traffic between zones is billed")
	grpcServerFlag(flags, &o.grpcServer)
}

func grpcServerFlag(flags *pflag.FlagSet, server *grpcserver.Implementation) {
	flags.Var(server, "grpc-server", "gRPC server for clients: cairn, or grpc-go, which is patched upstream but takes more CPU and has fewer defences against overload")
}

func (o *serveOptions) securityFlags(flags *pflag.FlagSet) {
	c := &o.config
	clientTLSFlags(flags, &c.ClientTLS)
	flags.BoolVar(&c.ClientCertAuth, "client-cert-auth", false, "take a client certificate's common name as its user")
	flags.IntVar(&o.tokenSeconds, "auth-token-ttl", int(etcdapi.DefaultTokenTTL.Seconds()), "`seconds` that a token stays good after its last use")
	flags.BoolVar(&c.InsecureListen, "insecure-listen", false, "allow a --client-listen beyond loopback without TLS")
	peerTLSFlags(flags, &c.PeerTLS.TrustedCAFile, &c.PeerTLS.CertFile, &c.PeerTLS.KeyFile)
}

func peerTLSFlags(flags *pflag.FlagSet, caFile, certFile, keyFile *string) {
	flags.StringVar(caFile, "peer-trusted-ca-file", "", "CA that peers' certificates must come from (default: trust the bucket alone)")
	flags.StringVar(certFile, "peer-cert-file", "", "certificate to show to peers; give every node one before any has --peer-trusted-ca-file")
	flags.StringVar(keyFile, "peer-key-file", "", "key of --peer-cert-file")
}

func clientTLSFlags(flags *pflag.FlagSet, tls *embed.ClientTLS) {
	flags.StringVar(&tls.CertFile, "cert-file", "", "certificate to show to clients; like the next three files, reloaded when it changes")
	flags.StringVar(&tls.KeyFile, "key-file", "", "key of --cert-file")
	flags.StringVar(&tls.TrustedCAFile, "trusted-ca-file", "", "CA that every client must show a certificate from")
	flags.StringVar(&tls.ClientCRLFile, "client-crl-file", "", "list of revoked client certificates")
	flags.StringVar(&tls.MinVersion, "tls-min-version", "TLS1.2", "TLS1.2 or TLS1.3, for clients")
}

func (o *serveOptions) capacityFlags(flags *pflag.FlagSet) {
	c := &o.config
	c.History.CacheBytes = new(int64)
	sizeFlag(flags, &c.MemoryBytes, "memory-bytes", 0, "memory that this node keeps within; its queues, caches and collector follow (default: the cgroup's limit, or the machine's memory)")
	sizeFlag(flags, &c.QuotaBackendBytes, "quota-backend-bytes", 0, "live keys and values at which writes that add more are refused with NOSPACE (default: half of the disk of --data-dir)")
	sizeFlag(flags, c.History.CacheBytes, "cache-bytes", embed.DefaultCacheBytes, "local disk for history read from the bucket")
}

func (o *serveOptions) replicationFlags(flags *pflag.FlagSet) {
	r, defaults := &o.config.Replication, protocol.DefaultConfig()
	r.Replicas, r.DirectBytes = new(int), new(int64)
	flags.IntVar(r.Replicas, "replicas", defaults.Settings.Replicas, "most nodes that vote; the rest follow as learners. "+
		"With 1, writes are confirmed from one disk, whose loss costs the last second of them. "+
		"With 0, or too few nodes for a majority, they wait for the bucket, and a lost disk costs none"+byAgreement)
	flags.DurationVar(&r.OutageLease, "outage-lease", 0, "how long a quorum goes on confirming writes while the bucket is down, if longer than --lease"+byAgreement)
	flags.BoolVar(&r.TrustDisks, "trust-disks", false, "assume that no disk is rolled back, so that a majority of restarted voters can go on"+byAgreement)
	flags.StringVar(&o.config.Zone, "zone", "", "this node's availability zone; the voters are spread over the zones")
	flags.BoolVar(&o.config.ReadOnly, "read-only", false, "serve what the bucket alone holds, and write nothing to it")
	flags.DurationVar(&r.Lease, "lease", defaults.Lease, "length of the leader lease")
	flags.DurationVar(&r.LeaderTimeout, "leader-timeout", defaults.LeaderTimeout, "how long a node may give no sign of life before it counts as dead; a leader is then replaced")
	flags.DurationVar(&r.FlushInterval, "flush-interval", defaults.FlushInterval, "how long a write that a quorum holds waits to be uploaded")
	sizeFlag(flags, &r.BacklogBytes, "backlog-bytes", 0, "writes, with the values that they replace, that the bucket may lack before more are delayed"+fromMemory)
	sizeFlag(flags, &r.ChunkBytes, "chunk-bytes", 0, "size at which a chunk is uploaded without waiting"+fromMemory)
	sizeFlag(flags, &r.RecentBytes, "recent-bytes", 0, "newest writes, with the values that they replaced, kept in memory for followers and watchers"+fromMemory)
	sizeFlag(flags, r.DirectBytes, "direct-bytes", defaults.DirectBytes, "most that a leader sends its learners in a second; beyond it the voters relay")
}

func (o *serveOptions) historyFlags(flags *pflag.FlagSet) {
	h := &o.config.History
	h.Retention = flags.Duration("retention", archive.DefaultRetention, "how long history is kept, not counting time without a leader, unless a client compacts it; 0 is for ever")
	h.RestorePeriod = flags.Duration("restore-period", archive.DefaultRestorePeriod, "how far back a restore can go, even past a compaction; unless given, at most --retention")
	h.DeleteGrace = flags.Duration("delete-grace", archive.DefaultDeleteGrace, "how long an object outlives the last head that named it")
	sizeFlag(flags, &h.SnapshotBytes, "snapshot-bytes", archive.DefaultSnapshotBytes, "least writes between two snapshots")
}

func (o *serveOptions) limitFlags(flags *pflag.FlagSet) {
	l := &o.config.Limits
	usage := func(r admission.Resource) string {
		return fmt.Sprintf("most %v; one user or address may have three quarters", r) + fromMemory
	}
	flags.IntVar(&l.MaxTxnOps, "max-txn-ops", etcdapi.DefaultMaxTxnOps, "most operations in a transaction")
	sizeFlag(flags, &l.MaxRequestBytes, "max-request-bytes", etcdapi.DefaultMaxRequestBytes, "largest request")
	flags.Int64Var(&l.MaxConnections, admission.Connections.Flag(), 0, usage(admission.Connections))
	flags.Int64Var(&l.MaxStreams, admission.Streams.Flag(), 0, usage(admission.Streams))
	flags.Int64Var(&l.MaxWatches, admission.Watches.Flag(), 0, usage(admission.Watches))
	sizeFlag(flags, &l.MaxInflightBytes, admission.Bytes.Flag(), 0, usage(admission.Bytes))
	flags.DurationVar(&o.config.WatchProgressNotifyInterval, "watch-progress-notify-interval", watch.DefaultProgressInterval, "time between progress notifications to idle watchers")
}

func (o *serveOptions) processFlags(flags *pflag.FlagSet) {
	o.logs.flags(flags)
	o.profiles.flags(flags)
	flags.BoolVar(&o.deathwatch, "deathwatch", true, "on Linux, keep a small second process that closes this one's connections at once if it is killed")
}
