package embed

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/internal/base/address"
	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/stray"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

const (
	// DefaultMemoryBytes is modest, because an embedded node shares its process.
	DefaultMemoryBytes = 1 << 30

	anyLoopbackPort = "127.0.0.1:0"
)

// Config describes a node. Only DataDir is required. A field that is left out has its default,
// so those for which zero is a useful setting are pointers.
//
// A field means what the flag of `cairn serve` with that name does, so DataDir is --data-dir, and has the same
// default unless it says otherwise. Errors and the log use the flag's name.
type Config struct {
	// DataDir is made if it is missing, and must not be shared with another node.
	DataDir string
	// Bucket is a URL, such as s3://BUCKET/PREFIX or file:///PATH, at which [Init] or `cairn init` has made a cluster.
	// If it is empty, the node is a cluster of its own, all of which is in DataDir, and makes that cluster if there is none.
	Bucket string
	// Name must be unique in the cluster, so give one to each node if several run on one machine.
	Name     string
	Zone     string
	ReadOnly bool
	// Light is for a node that serves clients without a vote: see docs/operate/sizing.md.
	Light bool
	// EncryptionKeyFile is for a cluster that [InitEncrypted] has made, or that has no Bucket.
	EncryptionKeyFile string

	// Logger receives the node's log. By default that is discarded.
	Logger *slog.Logger

	// Each of these is by default a free port on 127.0.0.1.
	ClientListen, PeerListen, HTTPListen string
	ClientAdvertise, PeerAdvertise       string

	ClientTLS      ClientTLS
	PeerTLS        PeerTLS
	ClientCertAuth bool
	InsecureListen bool

	// These belong to the cluster, and change once all its nodes ask for the same.
	Replicas                                           int
	Retention, RestorePeriod, DeleteGrace, OutageLease *time.Duration

	// ConfirmFromDisk makes a single node with a Bucket quick. It is off because the node then loses its last writes with its disk.
	// Turn it on where that is better than running three nodes. See journal/600-a-first-run.md.
	ConfirmFromDisk                     bool
	Lease, LeaderTimeout, FlushInterval time.Duration

	// Succession is "off", the default, "auto" or "always". It and TrustDisks are trades: read docs/operate/settings.md first.
	Succession string
	TrustDisks bool

	// MemoryBytes sizes the node's queues and caches, and bounds its keys. It is not allocated
	// in advance. The default is DefaultMemoryBytes.
	MemoryBytes                 int64
	QuotaBackendBytes           int64
	CacheBytes                  *int64
	MaxTxnOps, MaxRequestBytes  int
	WatchProgressNotifyInterval time.Duration
}

// ClientTLS names the PEM files that secure the client port. They are reloaded when they change.
type ClientTLS struct {
	CertFile, KeyFile string
	// TrustedCAFile makes every client show a certificate from one of its CAs.
	TrustedCAFile string
	// ClientCRLFile lists the client certificates that have been revoked.
	ClientCRLFile string
	// MinVersion is "TLS1.2", the default, or "TLS1.3".
	MinVersion string
	// CipherSuites are those allowed with TLS 1.2, by IANA's names, with commas between them. If it is empty, Go chooses.
	CipherSuites string
}

// PeerTLS names PEM files for the connections between nodes, which are encrypted even without them.
// With TrustedCAFile, which needs the other two, a peer must show a certificate from one of its CAs.
type PeerTLS struct {
	CertFile, KeyFile, TrustedCAFile string
}

func (c *Config) nodeConfig() (node.Config, error) {
	n := node.DefaultConfig()
	n.Name, n.Bucket, n.DataDir, n.ReadOnly = c.Name, c.Bucket, c.DataDir, c.ReadOnly
	n.EncryptionKeyFile, n.InitIfEmpty = c.EncryptionKeyFile, true
	if err := c.setAddresses(&n); err != nil {
		return n, err
	}
	n.ClientTLS, n.InsecureListen, n.API.ClientCertAuth = certs.Options(c.ClientTLS), c.InsecureListen, c.ClientCertAuth
	n.PeerTLS = transport.Files{CA: c.PeerTLS.TrustedCAFile, Cert: c.PeerTLS.CertFile, Key: c.PeerTLS.KeyFile}
	if err := makeAbsolute(&n.DataDir, &n.EncryptionKeyFile, &n.PeerTLS.CA, &n.PeerTLS.Cert, &n.PeerTLS.Key,
		&n.ClientTLS.CertFile, &n.ClientTLS.KeyFile, &n.ClientTLS.TrustedCAFile, &n.ClientTLS.ClientCRLFile); err != nil {
		return n, err
	}

	n.MemoryBytes, n.QuotaBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes), c.QuotaBackendBytes
	n.CacheBytes = *cmp.Or(c.CacheBytes, &n.CacheBytes)
	n.API.MaxTxnOps = cmp.Or(c.MaxTxnOps, n.API.MaxTxnOps)
	n.API.MaxRequestBytes = cmp.Or(c.MaxRequestBytes, n.API.MaxRequestBytes)
	n.Watch.ProgressInterval = cmp.Or(c.WatchProgressNotifyInterval, n.Watch.ProgressInterval)

	p := &n.Protocol
	if err := p.Succession.UnmarshalText([]byte(cmp.Or(c.Succession, p.Succession.String()))); err != nil {
		return n, fmt.Errorf("--succession %q: %w", c.Succession, err)
	}
	p.Zone, p.Light, p.ConfirmFromDisk, p.TrustDisks = c.Zone, c.Light, c.ConfirmFromDisk, c.TrustDisks
	p.Replicas = cmp.Or(c.Replicas, p.Replicas)
	p.Lease = cmp.Or(c.Lease, p.Lease)
	p.LeaderTimeout = cmp.Or(c.LeaderTimeout, p.LeaderTimeout)
	p.FlushInterval = cmp.Or(c.FlushInterval, p.FlushInterval)
	p.Periods.Retention = *cmp.Or(c.Retention, &p.Periods.Retention)
	p.Periods.RestorePeriod = *cmp.Or(c.RestorePeriod, &p.Periods.RestorePeriod)
	p.Periods.DeleteGrace = *cmp.Or(c.DeleteGrace, &p.Periods.DeleteGrace)
	p.Periods.OutageLease = *cmp.Or(c.OutageLease, &p.Periods.OutageLease)

	n.FillDefaults(node.Given{
		Name: c.Name != "", Replicas: c.Replicas != 0, FlushInterval: c.FlushInterval != 0,
		Retention: c.Retention != nil, RestorePeriod: c.RestorePeriod != nil, DeleteGrace: c.DeleteGrace != nil, CacheBytes: c.CacheBytes != nil,
	})
	return n, nil
}

func (c *Config) setAddresses(n *node.Config) error {
	set := func(field *string, flag, text, otherwise string) error {
		list, err := address.ParseString(flag, text)
		if err != nil {
			return fmt.Errorf("--%s %q: %w", flag, text, err)
		}
		*field = cmp.Or(list.String(), otherwise)
		return list.CheckSchemes(c.ClientTLS.CertFile != "")
	}
	return errors.Join(
		set(&n.ClientListen, "client-listen", c.ClientListen, anyLoopbackPort),
		set(&n.PeerListen, "peer-listen", c.PeerListen, anyLoopbackPort),
		set(&n.HTTPListen, "http-listen", c.HTTPListen, anyLoopbackPort),
		set(&n.ClientAdvertise, "client-advertise", c.ClientAdvertise, ""),
		set(&n.PeerAdvertise, "peer-advertise", c.PeerAdvertise, ""))
}

// makeAbsolute keeps paths from following the host into another directory. It leaves those that the node
// will refuse. Nor does it clean any, since a ".." after a link would then lead elsewhere.
func makeAbsolute(paths ...*string) error {
	for _, path := range paths {
		if *path == "" || filepath.IsAbs(*path) || stray.Check("", *path) != nil {
			continue
		}
		here, err := os.Getwd()
		if err == nil {
			here, err = filepath.EvalSymlinks(here)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
		*path = here + string(filepath.Separator) + *path
	}
	return nil
}
