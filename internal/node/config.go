package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/stray"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/process/fastclose"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/watch"
)

// Config is all that an operator says about a node.
type Config struct {
	Name    string
	Bucket  string // a URL, or empty for a cluster of one inside DataDir: see firstrun.go
	DataDir string
	// InitIfEmpty lets a node with no Bucket make its cluster, in a DataDir that has no trace of one.
	InitIfEmpty bool
	// ReadOnly serves what the bucket alone holds, and joins no cluster.
	ReadOnly bool
	// EncryptionKeyFile is empty unless the cluster is encrypted.
	EncryptionKeyFile string
	keys              *crypt.Ring

	ClientListen    string
	ClientAdvertise string // a URL; by default made from ClientListen
	ClientTLS       certs.Options
	InsecureListen  bool // lets clients come from other machines without TLS or credentials
	TokenSeconds    int
	PeerListen      string
	PeerAdvertise   string // by default PeerListen
	HTTPListen      string
	PeerTLS         transport.Files
	PeerCompression bool

	Host        Host
	deathwatch  *fastclose.Handle
	clientIPs   []net.IP // that listenForClients has opened
	needsBucket bool     // to start, since that has refused this node as a guest

	// MemoryBytes and QuotaBytes take their defaults if they are 0, and so does each
	// limit below that is a share of the memory: see splitMemory.
	MemoryBytes int64
	QuotaBytes  int64
	budget      budget

	CacheBytes int64
	Protocol   protocol.Config // Self is filled in at start
	Policy     archive.Policy
	API        etcdapi.Options
	Watch      watch.Options
}

// DefaultConfig has the defaults that depend on nothing else. FillDefaults and Run see to the rest.
func DefaultConfig() Config {
	c := Config{PeerCompression: true, TokenSeconds: int(etcdapi.DefaultTokenTTL.Seconds()), CacheBytes: 8 << 30, Protocol: protocol.DefaultConfig()}
	c.Protocol.Periods = head.Periods{
		Retention: archive.DefaultRetention, RestorePeriod: archive.DefaultRestorePeriod,
		DeleteGrace: archive.DefaultDeleteGrace, OutageLease: protocol.DefaultOutageLease,
	}
	c.Policy.SnapshotBytes = archive.DefaultSnapshotBytes
	c.API.MaxTxnOps, c.API.MaxRequestBytes = etcdapi.DefaultMaxTxnOps, frontend.DefaultMaxRequestBytes
	c.API.SlowCall = etcdapi.DefaultSlowCall
	c.Watch.ProgressInterval = watch.DefaultProgressInterval
	return c
}

func isEtcds(dataDir string) bool {
	_, err := os.Stat(filepath.Join(dataDir, "member", "snap"))
	return err == nil
}

// isBucket reports whether a URL names that very directory. The log would hold the lock that the bucket's puts need.
func isBucket(dataDir, bucketURL string) bool {
	u, err := url.Parse(bucketURL)
	if err != nil || u.Scheme != "file" {
		return false
	}
	dir, _ := filepath.Abs(dataDir)
	one, _ := os.Stat(dir)
	other, _ := os.Stat(u.Path)
	return dir == filepath.Clean(u.Path) || os.SameFile(one, other)
}

func (c *Config) validate() error {
	if err := stray.Check("--data-dir", c.DataDir); err != nil {
		return err
	}
	p := &c.Protocol
	switch {
	case !head.IsName(c.Name):
		return fmt.Errorf("--name %q: use letters, digits, '.', '_' and '-'", c.Name)
	case strings.HasSuffix(c.Name, ".") && strings.HasPrefix(strings.ToLower(c.Bucket), "azblob:"):
		return fmt.Errorf("--name %q: leave out the last dot, which Azure would drop from the name of the node's record", c.Name)
	case p.Zone != "" && !head.IsName(p.Zone):
		return fmt.Errorf("--zone %q: use letters, digits, '.', '_' and '-'", p.Zone)
	case c.DataDir == "" && !c.ReadOnly:
		return errors.New("--data-dir is required")
	case c.DataDir != "" && isEtcds(c.DataDir):
		return fmt.Errorf("--data-dir %s is etcd's, which Cairn cannot read: bring its keys over with `cairn import`, and give another directory", c.DataDir)
	case c.DataDir != "" && isBucket(c.DataDir, c.Bucket):
		return fmt.Errorf("--data-dir %s is the bucket's own directory: give another", c.DataDir)
	case p.Replicas < 1 || p.Replicas > head.ReplicasMax:
		return fmt.Errorf("--replicas %d: must be from 1 to %d", p.Replicas, head.ReplicasMax)
	case p.ConfirmFromDisk && (p.Replicas != 1 || c.ReadOnly):
		return errors.New("--confirm-from-disk is for a single node: it does not go with --read-only, or --replicas above 1")
	case p.Light && (p.ConfirmFromDisk || c.ReadOnly):
		return errors.New("--light is for a node that follows a cluster's full nodes: it does not go with --read-only or --confirm-from-disk")
	case p.Light && c.CacheBytes < lightCacheBytesMin:
		return fmt.Errorf("--cache-bytes %d: a --light node needs at least %dMiB", c.CacheBytes, lightCacheBytesMin/mib)
	case p.Lease < time.Second:
		return fmt.Errorf("--lease %v: must be at least 1s, and several times what a put to the bucket takes", p.Lease)
	case p.LeaderTimeout < p.LeaderTimeoutMin():
		return fmt.Errorf("--leader-timeout %v: must be at least %v", p.LeaderTimeout, p.LeaderTimeoutMin())
	case p.Periods.OutageLease < 0:
		return fmt.Errorf("--outage-lease %v: must not be negative", p.Periods.OutageLease)
	case p.Periods.OutageLease > setting.OutageLeaseMax:
		return fmt.Errorf("--outage-lease %v: must be a hundred years at most", p.Periods.OutageLease)
	case p.FlushInterval <= 0:
		return fmt.Errorf("--flush-interval %v: must be positive", p.FlushInterval)
	case c.MemoryBytes != 0 && c.MemoryBytes < memoryBytesMin:
		return fmt.Errorf("--memory-bytes %d: must be at least %dMiB", c.MemoryBytes, memoryBytesMin/mib)
	case p.ChunkBytes < 0 || p.BacklogBytes < 0 || p.RecentBytes < 0 || c.QuotaBytes < 0:
		return errors.New("--chunk-bytes, --backlog-bytes, --recent-bytes and --quota-backend-bytes must not be negative")
	case c.API.SlowCall < 0:
		return errors.New("--slow-call must not be negative")
	case c.CacheBytes < 0 || c.API.MaxTxnOps < 0 || c.API.MaxRequestBytes < 0:
		return errors.New("--cache-bytes, --max-txn-ops and --max-request-bytes must not be negative")
	case c.API.ClientCertAuth && c.ClientTLS.TrustedCAFile == "":
		return errors.New("--client-cert-auth needs --trusted-ca-file")
	case c.TokenSeconds < 0 || c.TokenSeconds > math.MaxInt32:
		return fmt.Errorf("--auth-token-ttl %d: give a number of seconds", c.TokenSeconds)
	case slices.Min(c.API.Limits[:]) < 0:
		return errors.New("--max-connections, --max-streams, --max-watches and --max-inflight-bytes must not be negative")
	case c.API.MaxRequestBytes > store.ChangeBytesMax:
		return fmt.Errorf("--max-request-bytes %d: one revision can write at most %d", c.API.MaxRequestBytes, store.ChangeBytesMax)
	case p.Periods.Retention < 0 || p.Periods.RestorePeriod < 0 || p.Periods.DeleteGrace < 0:
		return errors.New("--retention, --restore-period and --delete-grace must not be negative")
	}
	return nil
}

// listenForClients opens one address for clients, unless that would expose it by oversight.
func (c *Config) listenForClients(address string) (net.Listener, error) {
	listener, err := listen("--client-listen", address)
	if err != nil {
		return nil, err
	}
	ip := listener.Addr().(*net.TCPAddr).IP
	exposed := !ip.IsLoopback()
	c.API.Exposed, c.clientIPs = c.API.Exposed || exposed, append(c.clientIPs, ip)
	if c.API.TLS != nil || c.InsecureListen || !exposed {
		return c.deathwatch.Wrap(listener, fastclose.Clients), nil
	}
	listener.Close()
	return nil, fmt.Errorf("--client-listen %s is open to other machines, without TLS: give --cert-file and --key-file, or --insecure-listen", address)
}

// peerAddress returns where other nodes reach a node that listens at bound.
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
	return net.JoinHostPort(host, port), nil // without the brackets that only IPv6 needs
}

// clientURL returns where clients reach a node that listens for them at bound.
func (c *Config) clientURL(bound net.Addr, peerAddress string) string {
	if c.ClientAdvertise == "" && bound.Network() == "unix" {
		return frontend.Scheme(bound, c.API.TLS != nil) + bound.String()
	}
	address := cmp.Or(c.ClientAdvertise, reachable(bound, peerAddress))
	switch {
	case strings.Contains(address, "://"):
		return address
	case c.API.TLS != nil:
		return "https://" + address
	}
	return "http://" + address
}

// reachable returns where others reach a listener. If it listens on every
// address, the one that peers use is the best guess.
func reachable(bound net.Addr, peerAddress string) string {
	host, port, _ := net.SplitHostPort(bound.String())
	if peerHost, _, err := net.SplitHostPort(peerAddress); err == nil && net.ParseIP(host).IsUnspecified() {
		host = peerHost
	}
	return net.JoinHostPort(host, port)
}
