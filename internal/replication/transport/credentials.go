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
	// lookupTimeout bounds one read of a node record from the bucket.
	lookupTimeout = 5 * time.Second
	// Each known name may be looked up at this rate, and so may all unknown names together. An
	// unauthenticated caller can then neither run up the bucket's bill nor use up a real peer's
	// lookups.
	lookupsPerSecond = 5
	lookupBurst      = 10
)

// Files are the paths of an operator's certificates, in PEM. Cert and Key go together, and CA
// needs them. Giving them without a CA lets every node show a certificate before any requires one.
type Files struct{ CA, Cert, Key string }

// Credentials are a process's key, and its requirements on its peers' certificates.
type Credentials struct {
	tls         *tls.Config
	fingerprint string
	seed        []byte // of the key, unless that is the operator's
}

// NewCredentials makes a new key. With files it uses the operator's key instead. A peer must always
// show the key that it published, and if there is a CA, a certificate from it as well.
func NewCredentials(files Files) (*Credentials, error) { return ReuseCredentials(files, nil) }

// ReuseCredentials is NewCredentials, but makes no key if it is given an earlier PrivateKey.
func ReuseCredentials(files Files, privateKey []byte) (*Credentials, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Peers are known by key, not by host name: see keyring.verify.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	var cert tls.Certificate
	var seed []byte
	var err error
	if files == (Files{}) {
		seed = privateKey
		if len(seed) != ed25519.SeedSize {
			seed = make([]byte, ed25519.SeedSize)
			rand.Read(seed)
		}
		cert, err = selfSigned(ed25519.NewKeyFromSeed(seed))
	} else {
		cert, config.VerifyConnection, err = files.load()
	}
	if err != nil {
		return nil, fmt.Errorf("peer credentials: %w", err)
	}
	config.Certificates = []tls.Certificate{cert}
	return &Credentials{config, fingerprint(cert.Leaf), seed}, nil
}

// PrivateKey returns the key for ReuseCredentials, or nil if the key is the operator's.
func (c *Credentials) PrivateKey() []byte { return c.seed }

// Fingerprint returns what the node publishes as its PeerKey.
func (c *Credentials) Fingerprint() string { return c.fingerprint }

func fingerprint(cert *x509.Certificate) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256(cert.RawSubjectPublicKeyInfo))
}

func selfSigned(private ed25519.PrivateKey) (tls.Certificate, error) {
	blank := new(x509.Certificate) // it only carries the key
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), private)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}, err
}

// A certificateError says why this node's CA rejects a peer.
type certificateError struct{ error }

func (f Files) load() (cert tls.Certificate, verify func(tls.ConnectionState) error, err error) {
	if f.Cert == "" || f.Key == "" {
		return cert, nil, errors.New("give both --peer-cert-file and --peer-key-file")
	}
	cert, err = tls.LoadX509KeyPair(f.Cert, f.Key)
	if err != nil || f.CA == "" {
		return cert, nil, err
	}
	roots, err := certs.ReadPool(f.CA)
	if err != nil {
		return cert, nil, err
	}
	return cert, func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		shown := state.PeerCertificates[0]
		_, err := shown.Verify(options)
		switch {
		case err == nil:
			return nil
		case shown.NotAfter.IsZero(): // see selfSigned
			return certificateError{errors.New("it has no --peer-cert-file, which every node needs before any has --peer-trusted-ca-file")}
		}
		return certificateError{fmt.Errorf("--peer-trusted-ca-file rejects its certificate: %w", err)}
	}, nil
}

// A keyring caches the node records that it has read, so that known peers can reconnect while the
// bucket is down.
type keyring struct {
	lookup       func(context.Context, string) (head.Node, error)
	unknownNames *rate.Limiter

	mu    sync.Mutex // guards known, and the records in it
	known map[string]*knownPeer
}

// A knownPeer is a member of the cluster: its record as last read, if any, and its own limit on
// lookups.
type knownPeer struct {
	record  head.Node
	lookups *rate.Limiter
}

func newKeyring(lookup func(context.Context, string) (head.Node, error)) *keyring {
	return &keyring{lookup: lookup, unknownNames: rate.NewLimiter(lookupsPerSecond, lookupBurst), known: map[string]*knownPeer{}}
}

// expect adds a name to the known ones, if it is new, and returns its entry.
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

// verify checks that the other end of conn holds the key that m published. If m's Incarnation is
// 0, any process that published a key under m's name will do.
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
		return fmt.Errorf("this is not the process that published its key as %q: do two nodes have that --name?", m.Name)
	}
	return nil
}
