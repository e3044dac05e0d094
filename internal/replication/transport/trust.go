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
	fingerprint string
}

// NewCredentials makes a key that never leaves the process. With files it uses
// the operator's key instead, and peers must show a certificate from the
// operator's CA as well as the key that they published.
func NewCredentials(files Files) (*Credentials, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Peers are known by key, not by host name: see keyring.verify.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	var cert tls.Certificate
	var err error
	if files == (Files{}) {
		cert, err = selfSigned()
	} else {
		cert, config.VerifyConnection, err = files.load()
	}
	if err != nil {
		return nil, fmt.Errorf("peer credentials: %w", err)
	}
	config.Certificates = []tls.Certificate{cert}
	return &Credentials{config, fingerprint(cert.Leaf)}, nil
}

// Fingerprint returns what the node publishes as its PeerKey.
func (c *Credentials) Fingerprint() string { return c.fingerprint }

func fingerprint(cert *x509.Certificate) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256(cert.RawSubjectPublicKeyInfo))
}

func selfSigned() (tls.Certificate, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	blank := new(x509.Certificate) // it only carries the key
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, public, private)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}, err
}

func (f Files) load() (cert tls.Certificate, verify func(tls.ConnectionState) error, err error) {
	if f.CA == "" || f.Cert == "" || f.Key == "" {
		return cert, nil, errors.New("give a CA, a certificate and a key, or none of them")
	}
	roots, err := certs.ReadPool(f.CA)
	if err != nil {
		return cert, nil, err
	}
	cert, err = tls.LoadX509KeyPair(f.Cert, f.Key)
	return cert, func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		_, err := state.PeerCertificates[0].Verify(options)
		return err
	}, err
}

// A keyring remembers the records that it has read, so that known peers
// reconnect while the bucket is down.
type keyring struct {
	lookup       func(context.Context, string) (head.Node, error)
	unknownNames *rate.Limiter

	mu    sync.Mutex // guards known, and the records in it
	known map[string]*knownPeer
}

type knownPeer struct {
	record  head.Node
	lookups *rate.Limiter
}

func newKeyring(lookup func(context.Context, string) (head.Node, error)) *keyring {
	return &keyring{lookup: lookup, unknownNames: rate.NewLimiter(lookupsPerSecond, lookupBurst), known: map[string]*knownPeer{}}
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
	delete(k.known, name)
}

// verify checks that the other end of conn holds the key that m published. An
// Incarnation of 0 stands for whichever process did so.
func (k *keyring) verify(ctx context.Context, conn *tls.Conn, m head.Member) error {
	key := fingerprint(conn.ConnectionState().PeerCertificates[0])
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
