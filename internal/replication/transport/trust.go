package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	lookupTimeout = 5 * time.Second
	// Each known name may be looked up this often, and so may all unknown names
	// together: a stranger cannot run up the bucket's bill, nor crowd out a peer.
	lookupsPerSecond = 5
	lookupBurst      = 10
)

// Files are the paths of an operator's certificates, in PEM: all three or none.
type Files struct{ CA, Cert, Key string }

// Credentials are a process's key, and what it asks of its peers' certificates.
type Credentials struct {
	tls         *tls.Config
	key         ed25519.PrivateKey
	fingerprint string
}

// NewCredentials makes a key that never leaves the process. With files, each peer must also
// show that key signed with a certificate from the operator's CA. So the published key stays
// the same when the files are renewed.
func NewCredentials(files Files, logger *slog.Logger) (*Credentials, error) {
	return NewEndorsedCredentials(files, nil, logger)
}

// NewEndorsedCredentials is NewCredentials for a node that may have a pass: see pass.go.
func NewEndorsedCredentials(files Files, pass ed25519.PrivateKey, logger *slog.Logger) (*Credentials, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Peers are known by key, not by host name: see keyring.verify.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	cert, err := certify(key, pass, &tls.Certificate{PrivateKey: key})
	if err != nil {
		return nil, err
	}
	if files == (Files{}) {
		config.Certificates = []tls.Certificate{*cert}
	} else if err := files.require(config, key, pass, logger); err != nil {
		return nil, err
	}
	return &Credentials{config, key, fingerprint(cert.Leaf)}, nil
}

// Key returns the process's key. Whatever else is signed with it must not pass for a certificate or a part of TLS.
func (c *Credentials) Key() ed25519.PrivateKey { return c.key }

// Fingerprint returns what the node publishes as its PeerKey.
func (c *Credentials) Fingerprint() string { return c.fingerprint }

func fingerprint(cert *x509.Certificate) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256(cert.RawSubjectPublicKeyInfo))
}

// certify returns a certificate that only carries key and its endorsement, signed by signer and followed by its chain.
func certify(key, pass ed25519.PrivateKey, signer *tls.Certificate) (*tls.Certificate, error) {
	blank := &x509.Certificate{SubjectKeyId: endorse(pass, key)}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Certificate: append([][]byte{der}, signer.Certificate...), PrivateKey: key, Leaf: leaf}, err
}

// require has each handshake show, and ask for, what the files hold then.
func (f Files) require(config *tls.Config, key, pass ed25519.PrivateKey, logger *slog.Logger) error {
	if f.CA == "" || f.Cert == "" || f.Key == "" {
		return errors.New("give --peer-trusted-ca-file, --peer-cert-file and --peer-key-file, or none of them")
	}
	cas, err := certs.FollowCAs("--peer-trusted-ca-file", f.CA, logger)
	if err != nil {
		return err
	}
	pair, err := certs.FollowPair("--peer-cert-file and --peer-key-file", f.Cert, f.Key, logger)
	if err != nil {
		return err
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certify(key, pass, pair.Latest()) }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certify(key, pass, pair.Latest()) }
	config.VerifyConnection = func(state tls.ConnectionState) error { return verifyChain(state.PeerCertificates, cas.Latest().Pool) }
	return nil
}

// verifyChain checks that certify made a chain, with a certificate from one of roots.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool) error {
	if len(chain) < 2 {
		return errors.New("the peer has no --peer-cert-file")
	}
	own, signer := chain[0], chain[1]
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, intermediate := range chain[2:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := signer.Verify(options); err != nil {
		return err
	}
	return signer.CheckSignature(own.SignatureAlgorithm, own.RawTBSCertificate, own.Signature)
}

// A keyring remembers the records that it has read, so that known peers
// reconnect while the bucket is down.
type keyring struct {
	lookup        func(context.Context, string) (head.Node, error)
	unknownNames  *rate.Limiter
	honoursPasses func() bool // or nil

	mu    sync.Mutex // guards known, and the records in it
	known map[string]*knownPeer
}

type knownPeer struct {
	record  head.Node
	pass    string // that endorsed the last process to be let in
	guest   string // the key that was last let in by that alone
	lookups *rate.Limiter
}

func newKeyring(c Config) *keyring {
	k := &keyring{lookup: c.Lookup, honoursPasses: c.HonoursPasses, unknownNames: rate.NewLimiter(lookupsPerSecond, lookupBurst), known: map[string]*knownPeer{}}
	for _, a := range c.Known {
		k.expect(a.Identity.Name).pass = a.Pass
	}
	return k
}

// expect marks a name as one of the cluster's, and returns what is known of it.
func (k *keyring) expect(name string) *knownPeer {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.known[name] == nil {
		k.known[name] = &knownPeer{lookups: rate.NewLimiter(lookupsPerSecond, lookupBurst)}
	}
	return k.known[name]
}

func (k *keyring) forget(name string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// A node that has stopped cleanly may start again in an outage.
	if p := k.known[name]; p != nil && p.pass != "" {
		p.record, p.guest = head.Node{}, ""
	} else {
		delete(k.known, name)
	}
}

// verify checks that the other end of conn is m, by its node's pass or else by its record.
func (k *keyring) verify(ctx context.Context, conn *tls.Conn, m head.Member) error {
	cert := conn.ConnectionState().PeerCertificates[0]
	key, pass := fingerprint(cert), passOf(cert)
	if !k.hasPass(m.Name, key, pass) {
		if err := k.verifyPublished(ctx, key, m); err != nil {
			return err
		}
	}
	p := k.expect(m.Name)
	k.mu.Lock()
	defer k.mu.Unlock()
	p.pass = pass
	return nil
}

// hasPass reports whether a key that is not known to be published will do. One that has been let in outlasts the outage.
func (k *keyring) hasPass(name, key, pass string) bool {
	honoured := k.honoursPasses != nil && k.honoursPasses()
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.known[name]
	if p == nil || pass == "" || pass != p.pass || key == p.record.PeerKey {
		return false
	}
	if honoured {
		p.guest = key
	}
	return p.guest == key
}

// verifyPublished checks that m published key. An Incarnation of 0 stands for whichever process did so.
func (k *keyring) verifyPublished(ctx context.Context, key string, m head.Member) error {
	matches := func(n head.Node) bool {
		return n.Name == m.Name && n.PeerKey == key && (m.Incarnation == 0 || m.Incarnation == n.Incarnation)
	}
	record, lookups := head.Node{}, k.unknownNames
	k.mu.Lock()
	if p := k.known[m.Name]; p != nil {
		record, lookups = p.record, p.lookups
	}
	k.mu.Unlock()
	if matches(record) {
		return nil
	}
	if !lookups.Allow() {
		return fmt.Errorf("%q shows an unknown key, and too many have been looked up lately", m.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	record, err := k.lookup(ctx, m.Name)
	if err != nil {
		return fmt.Errorf("look up the key of %q: %w", m.Name, err)
	}
	p := k.expect(m.Name)
	k.mu.Lock()
	p.record = record
	k.mu.Unlock()
	if !matches(record) {
		return fmt.Errorf("this is not the process that published its key as %q", m.Name)
	}
	return nil
}
