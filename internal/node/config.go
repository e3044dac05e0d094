package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/watch"
)

// Config describes a node. Package embed fills it in, and documents the fields.
type Config struct {
	Name    string
	Bucket  bucket.Bucket
	DataDir string
	// ReadOnly serves what the bucket alone holds, and joins no cluster.
	ReadOnly bool

	ClientListen    string
	ClientAdvertise string // a URL; by default made from ClientListen
	ClientTLS       certs.Options
	InsecureListen  bool // lets clients come from other machines without TLS
	PeerListen      string
	PeerAdvertise   string // by default PeerListen
	HTTPListen      string
	PeerTLS         transport.Files
	PeerCompression bool

	// These two, if not nil, are given each listener for clients or peers as it is opened.
	WrapClientListener, WrapPeerListener func(*net.TCPListener) net.Listener

	Logger       *slog.Logger
	Registerer   prometheus.Registerer // may be nil
	DebugHandler http.Handler          // may be nil

	// MemoryBytes is required. If QuotaBytes is 0, or a limit below that is a share
	// of the memory is 0, setDefaults fills it in.
	MemoryBytes int64
	QuotaBytes  int64
	budget      budget

	CacheBytes int64
	Protocol   protocol.Config // Self is filled in at start
	Policy     archive.Policy
	API        etcdapi.Options
	Watch      watch.Options
}

// validName keeps a node's name safe to use in the names of objects and in log lines.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// nameBytesMax is the longest name that a host can have.
const nameBytesMax = 253

func (c *Config) validate() error {
	p := &c.Protocol
	switch {
	case !validName.MatchString(c.Name) || len(c.Name) > nameBytesMax:
		return fmt.Errorf("--name %q: use letters, digits, '.', '_' and '-'", c.Name)
	case c.Bucket == nil:
		return errors.New("--bucket is required")
	case c.DataDir == "" && !c.ReadOnly:
		return errors.New("--data-dir is required")
	case p.Zone != "" && (!validName.MatchString(p.Zone) || len(p.Zone) > nameBytesMax):
		return fmt.Errorf("--zone %q: use letters, digits, '.', '_' and '-'", p.Zone)
	case p.Settings.Replicas < 0 || p.Settings.Replicas > head.ReplicasMax:
		return fmt.Errorf("--replicas %d: must be from 0 to %d", p.Settings.Replicas, head.ReplicasMax)
	case p.Settings.OutageLease != 0 && p.Settings.OutageLease < p.Lease:
		return fmt.Errorf("--outage-lease %v: must be 0, or at least --lease", p.Settings.OutageLease)
	case p.Settings.OutageLease != 0 && p.Settings.Replicas == 1 && !p.Settings.TrustDisks:
		return errors.New("--outage-lease with --replicas 1 needs --trust-disks")
	case p.Lease < time.Second:
		return fmt.Errorf("--lease %v: must be at least 1s, and several times what a put to the bucket takes", p.Lease)
	case p.LeaderTimeout < p.LeaderTimeoutMin():
		return fmt.Errorf("--leader-timeout %v: must be at least %v", p.LeaderTimeout, p.LeaderTimeoutMin())
	case p.FlushInterval <= 0:
		return fmt.Errorf("--flush-interval %v: must be positive", p.FlushInterval)
	case c.MemoryBytes < memoryBytesMin:
		return fmt.Errorf("--memory-bytes %d: must be at least %dMiB", c.MemoryBytes, memoryBytesMin/mib)
	case p.ChunkBytes < 0 || p.BacklogBytes < 0 || p.RecentBytes < 0 || c.QuotaBytes < 0:
		return errors.New("--chunk-bytes, --backlog-bytes, --recent-bytes and --quota-backend-bytes must not be negative")
	case c.CacheBytes < 0 || c.API.MaxTxnOps < 0 || c.API.MaxRequestBytes < 0:
		return errors.New("--cache-bytes, --max-txn-ops and --max-request-bytes must not be negative")
	case c.API.ClientCertAuth && c.ClientTLS.TrustedCAFile == "":
		return errors.New("--client-cert-auth needs --trusted-ca-file")
	case c.API.TokenTTL < 0:
		return fmt.Errorf("--auth-token-ttl %v: must not be negative", c.API.TokenTTL)
	case slices.Min(c.API.Limits[:]) < 0:
		return errors.New("--max-connections, --max-streams, --max-watches and --max-inflight-bytes must not be negative")
	case c.API.MaxRequestBytes > store.ChangeBytesMax:
		return fmt.Errorf("--max-request-bytes %d: one revision can write at most %d", c.API.MaxRequestBytes, store.ChangeBytesMax)
	case c.Policy.Retention < 0 || c.Policy.RestorePeriod < 0 || c.Policy.DeleteGrace < 0:
		return errors.New("--retention, --restore-period and --delete-grace must not be negative")
	}
	return nil
}

// bucketError says which bucket err is about, if the bucket can describe itself.
func (c *Config) bucketError(err error) error {
	if name, ok := c.Bucket.(fmt.Stringer); ok {
		return fmt.Errorf("--bucket %s: %w", name, err)
	}
	return fmt.Errorf("--bucket: %w", err)
}

// peerAddress returns the address that other nodes dial, given the address at which this node listens for
// them.
func (c *Config) peerAddress(bound net.Addr) (string, error) {
	address := c.PeerAdvertise
	if address == "" {
		address = bound.String()
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("--peer-advertise: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other nodes cannot dial %s: give --peer-advertise an address that they can", address)
	}
	return net.JoinHostPort(host, port), nil // drops brackets around a host that is not IPv6
}

// clientURL returns the URL that clients are told, given the address at which this node listens for them.
func (c *Config) clientURL(bound net.Addr, peerAddress string) string {
	if c.ClientAdvertise != "" {
		return c.ClientAdvertise
	}
	if c.API.TLS != nil {
		return "https://" + reachable(bound, peerAddress)
	}
	return "http://" + reachable(bound, peerAddress)
}

// reachable returns the address at which others can reach a listener. If the listener is bound to every
// interface, the best guess is the host that peers dial.
func reachable(bound net.Addr, peerAddress string) string {
	host, port, _ := net.SplitHostPort(bound.String())
	if peerHost, _, err := net.SplitHostPort(peerAddress); err == nil && net.ParseIP(host).IsUnspecified() {
		host = peerHost
	}
	return net.JoinHostPort(host, port)
}
