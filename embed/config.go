package embed

import (
	"cmp"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// DefaultMemoryBytes is modest, because an embedded node shares its process.
	DefaultMemoryBytes = 1 << 30
	// DefaultCacheBytes is the default of History.CacheBytes.
	DefaultCacheBytes = 8 << 30

	anyLoopbackPort = "127.0.0.1:0"
)

// Config describes a node. Only Bucket and DataDir are required: every other field has a
// default, which its zero value stands for. Where zero is itself a useful setting, the
// field is a pointer, and nil stands for the default.
//
// Most fields match the flag of `cairn serve` with the same name, so DataDir is --data-dir.
// Errors and log messages use the flag's name.
type Config struct {
	// Name must be unique in the cluster. The default is the host's name, so give one
	// to each node if several run on one machine.
	Name string
	// Zone names the group of machines that may fail together with this one, such as an
	// availability zone. The voters are spread over the zones. The default is no zone.
	Zone string
	// Bucket is the cluster's home. Nodes that are given the same bucket form one cluster.
	// It comes from package bucket/s3, or in tests from package bucket/memory.
	Bucket bucket.Bucket
	// DataDir holds the local log and the caches. It is created if it is missing, and
	// must not be shared with another node. A read-only node can do without one.
	DataDir string
	// ReadOnly makes the node serve what the bucket alone holds, and write nothing to it.
	ReadOnly bool

	// Logger receives the node's log. By default the log is discarded.
	Logger *slog.Logger
	// Registerer, if not nil, holds the node's metrics until the node stops. Nodes that share
	// one need a label to tell them apart: see [prometheus.WrapRegistererWith].
	Registerer prometheus.Registerer

	// These are the addresses for etcd clients, for other nodes, and for the status page,
	// metrics and health checks. Each is by default a free port on 127.0.0.1.
	ClientListen, PeerListen, HTTPListen string
	// ClientAdvertise is the URL that clients are told. By default it is made from ClientListen.
	ClientAdvertise string
	// PeerAdvertise is the address that other nodes dial. The default is PeerListen.
	PeerAdvertise string
	// DisablePeerCompression sends keys and small values to other nodes uncompressed.
	DisablePeerCompression bool
	// UseGRPCGo serves clients with grpc-go's server instead of Cairn's own, as --grpc-server=grpc-go
	// does. That server is patched upstream, but takes more CPU and has fewer defences against overload.
	UseGRPCGo bool

	ClientTLS ClientTLS
	PeerTLS   PeerTLS
	// ClientCertAuth takes a client certificate's common name as its user.
	ClientCertAuth bool
	// InsecureListen allows a ClientListen beyond loopback without TLS.
	InsecureListen bool
	// AuthTokenTTL is how long a token stays good after its last use. The default is 24 hours.
	AuthTokenTTL time.Duration

	// MemoryBytes sizes the node's queues and caches, and bounds its number of keys. It is
	// not allocated in advance. The default is DefaultMemoryBytes, and the least is 256 MiB.
	MemoryBytes int64
	// QuotaBackendBytes is the size of the live keys and values at which writes that add more
	// are refused. The default is half of the disk that holds DataDir.
	QuotaBackendBytes int64
	// WatchProgressNotifyInterval is the time between progress notifications to idle watchers.
	// The default is 10 minutes.
	WatchProgressNotifyInterval time.Duration

	Replication Replication
	History     History
	Limits      Limits

	// DebugHandler, if not nil, serves the paths under /debug/ on HTTPListen.
	DebugHandler http.Handler
	// These two, if not nil, are called with each listener that the node opens for clients
	// or for peers. The node accepts from the listener that they return.
	WrapClientListener, WrapPeerListener func(*net.TCPListener) net.Listener
}

// ClientTLS names the PEM files that secure the client port. They are reloaded when they
// change. Without any, clients connect in plain text.
type ClientTLS struct {
	CertFile, KeyFile string
	// TrustedCAFile makes every client show a certificate from one of its CAs.
	TrustedCAFile string
	// ClientCRLFile lists the client certificates that have been revoked.
	ClientCRLFile string
	// MinVersion is "TLS1.2", the default, or "TLS1.3".
	MinVersion string
}

// PeerTLS names PEM files for the connections between nodes. Those connections are always
// encrypted, and a peer must always hold the key that it published in the bucket. With TrustedCAFile,
// which needs the other two, a peer must also show a certificate from one of its CAs.
type PeerTLS struct {
	CertFile, KeyFile, TrustedCAFile string
}

// Replication holds the settings of the leader, its followers and its uploads.
//
// Replicas, OutageLease and TrustDisks belong to the whole cluster. A new cluster takes
// its first node's, and each of them changes once all the live nodes ask for the same value.
type Replication struct {
	// Replicas is the most nodes that vote; the rest follow as learners. The default is 3. With too few
	// nodes for a majority of those, and always with 0, a write is confirmed only once the bucket
	// has it, so no disk matters. With 1, a write is confirmed from the leader's disk, which is far
	// quicker. If that disk is lost, so are the last second's writes, and `cairn recover` must be run.
	Replicas *int
	// OutageLease is how long a quorum goes on confirming writes while the bucket is down.
	// By default writes stop when Lease ends.
	OutageLease time.Duration
	// TrustDisks assumes, as etcd does, that no disk is ever rolled back to an older copy.
	// A cluster whose nodes have restarted then needs only a majority of its voters.
	TrustDisks bool
	// Lease is the length of the leader lease. The default is 15 s, and the least is 1 s.
	Lease time.Duration
	// LeaderTimeout is how long a node may give no sign of life before it counts as dead.
	// The default is 250 ms.
	LeaderTimeout time.Duration
	// FlushInterval is how long a write that a quorum holds waits to be uploaded. The default is 1 s.
	FlushInterval time.Duration
	// BacklogBytes bounds the writes that the bucket lacks, ChunkBytes is the size at which they
	// are uploaded without waiting, and RecentBytes bounds the newest writes that are kept in
	// memory for followers and watchers. Their defaults follow from MemoryBytes.
	BacklogBytes, ChunkBytes, RecentBytes int64
	// DirectBytes is the most that a leader sends its learners in a second. Beyond it the
	// voters relay. The default is 256 MiB.
	DirectBytes *int64
}

// History says how much of the past the bucket and the local disk keep.
type History struct {
	// Retention is how long history is kept, unless a client compacts it. The default is
	// 2 hours, and 0 is for ever.
	Retention *time.Duration
	// RestorePeriod is how far back a restore can go, even past a compaction. The default is
	// 2 hours, or Retention if that is shorter.
	RestorePeriod *time.Duration
	// DeleteGrace is how long an object outlives the last head that named it. The default is 5 minutes.
	DeleteGrace *time.Duration
	// SnapshotBytes is the least size of the writes between two snapshots. The default is 64 MiB.
	SnapshotBytes int64
	// CacheBytes bounds the local disk for history that was read from the bucket.
	// The default is DefaultCacheBytes.
	CacheBytes *int64
}

// Limits bound what clients may ask of a node.
type Limits struct {
	// MaxTxnOps is the most operations in a transaction. The default is 128, as in etcd.
	MaxTxnOps int
	// MaxRequestBytes is the size of the largest request. The default is 1.5 MiB, as in etcd.
	MaxRequestBytes int
	// These bound what all clients hold together. One user or address may have three
	// quarters of each. Their defaults follow from MemoryBytes.
	MaxConnections, MaxStreams, MaxWatches, MaxInflightBytes int64
}

// nodeConfig translates c, and fills in the defaults that package node does not.
func (c *Config) nodeConfig() node.Config {
	hostname, _ := os.Hostname() // if there is none, the node refuses the empty name
	grpcServer := grpcserver.Native
	if c.UseGRPCGo {
		grpcServer = grpcserver.GRPCGo
	}
	return node.Config{
		Name:     cmp.Or(c.Name, hostname),
		Bucket:   c.Bucket,
		DataDir:  c.DataDir,
		ReadOnly: c.ReadOnly,

		ClientListen:       cmp.Or(c.ClientListen, anyLoopbackPort),
		ClientAdvertise:    c.ClientAdvertise,
		ClientTLS:          certs.Options(c.ClientTLS),
		InsecureListen:     c.InsecureListen,
		PeerListen:         cmp.Or(c.PeerListen, anyLoopbackPort),
		PeerAdvertise:      c.PeerAdvertise,
		PeerTLS:            transport.Files{CA: c.PeerTLS.TrustedCAFile, Cert: c.PeerTLS.CertFile, Key: c.PeerTLS.KeyFile},
		PeerCompression:    !c.DisablePeerCompression,
		HTTPListen:         cmp.Or(c.HTTPListen, anyLoopbackPort),
		WrapClientListener: c.WrapClientListener,
		WrapPeerListener:   c.WrapPeerListener,

		Logger:       cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		Registerer:   c.Registerer,
		DebugHandler: c.DebugHandler,

		MemoryBytes: cmp.Or(c.MemoryBytes, DefaultMemoryBytes),
		QuotaBytes:  c.QuotaBackendBytes,
		CacheBytes:  valueOr(c.History.CacheBytes, DefaultCacheBytes),
		Protocol:    c.Replication.protocolConfig(c.Zone),
		Policy:      c.History.policy(),
		Watch:       watch.Options{ProgressInterval: c.WatchProgressNotifyInterval},
		API: etcdapi.Options{
			GRPCServer:      grpcServer,
			MaxTxnOps:       c.Limits.MaxTxnOps,
			MaxRequestBytes: c.Limits.MaxRequestBytes,
			TokenTTL:        c.AuthTokenTTL,
			ClientCertAuth:  c.ClientCertAuth,
			Limits: admission.Limits{
				admission.Connections: c.Limits.MaxConnections,
				admission.Streams:     c.Limits.MaxStreams,
				admission.Watches:     c.Limits.MaxWatches,
				admission.Bytes:       c.Limits.MaxInflightBytes,
			},
		},
	}
}

func (r *Replication) protocolConfig(zone string) protocol.Config {
	p := protocol.DefaultConfig()
	p.Zone = zone
	p.Settings.Replicas = valueOr(r.Replicas, p.Settings.Replicas)
	p.Settings.OutageLease, p.Settings.TrustDisks = r.OutageLease, r.TrustDisks
	p.Lease = cmp.Or(r.Lease, p.Lease)
	p.LeaderTimeout = cmp.Or(r.LeaderTimeout, p.LeaderTimeout)
	p.FlushInterval = cmp.Or(r.FlushInterval, p.FlushInterval)
	p.DirectBytes = valueOr(r.DirectBytes, p.DirectBytes)
	// The node derives these three from its memory if they are 0.
	p.BacklogBytes, p.ChunkBytes, p.RecentBytes = r.BacklogBytes, r.ChunkBytes, r.RecentBytes
	return p
}

func (h *History) policy() archive.Policy {
	retention := valueOr(h.Retention, archive.DefaultRetention)
	restorePeriod := archive.DefaultRestorePeriod
	if retention > 0 {
		restorePeriod = min(restorePeriod, retention)
	}
	return archive.Policy{
		Retention:     retention,
		RestorePeriod: valueOr(h.RestorePeriod, restorePeriod),
		DeleteGrace:   valueOr(h.DeleteGrace, archive.DefaultDeleteGrace),
		SnapshotBytes: h.SnapshotBytes,
	}
}

func valueOr[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}
