// Package certs is the TLS of the client port. It follows the operator's files:
// each handshake uses what they hold then, or else the last that made sense.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
)

// Options mean what etcd's flags of the same names do. The files are PEM.
type Options struct {
	CertFile, KeyFile string
	// TrustedCAFile makes every client show a certificate from one of its CAs.
	TrustedCAFile string
	// ClientCRLFile lists certificates that have been revoked. It may be DER.
	ClientCRLFile string
	MinVersion    string // "TLS1.2", the default, or "TLS1.3"
}

var versions = map[string]uint16{"": tls.VersionTLS12, "TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}

// ServerConfig loads the files. It returns nil if o names none.
func ServerConfig(o Options, logger *slog.Logger) (*tls.Config, error) {
	switch {
	case versions[o.MinVersion] == 0:
		return nil, fmt.Errorf("--tls-min-version %q: use TLS1.2 or TLS1.3", o.MinVersion)
	case o == Options{MinVersion: o.MinVersion}:
		return nil, nil
	case o.CertFile == "" || o.KeyFile == "":
		return nil, errors.New("TLS for clients takes both --cert-file and --key-file")
	case o.ClientCRLFile != "" && o.TrustedCAFile == "":
		return nil, errors.New("--client-crl-file needs --trusted-ca-file")
	}
	f := &reloader{Options: o, logger: logger}
	var err error
	if f.seen, err = o.read(); err != nil {
		return nil, err
	}
	if f.config, err = o.parse(f.seen); err != nil {
		return nil, err
	}
	return &tls.Config{GetConfigForClient: f.current}, nil
}

type reloader struct {
	Options
	logger *slog.Logger

	mu     sync.Mutex // guards seen and config
	seen   contents   // at the last attempt to load
	config *tls.Config
}

func (f *reloader) current(*tls.ClientHelloInfo) (*tls.Config, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, err := f.read()
	if now == f.seen {
		return f.config, nil
	}
	f.seen = now
	var config *tls.Config
	if err == nil {
		config, err = f.parse(now)
	}
	if err != nil { // a certificate and its key are not replaced at one instant
		f.logger.Warn("keeping the client port's last certificates", "error", err)
	} else {
		f.config = config
		f.logger.Info("reloaded the client port's certificates", "expires", config.Certificates[0].Leaf.NotAfter)
	}
	return f.config, nil
}

// contents are what the files held. A file's time and size need not change with that.
type contents struct{ cert, key, ca, crl string }

func (o Options) read() (c contents, err error) {
	read := func(flag, path string) string {
		if path == "" || err != nil {
			return ""
		}
		text, failed := os.ReadFile(path)
		if failed != nil {
			err = fmt.Errorf("%s: %w", flag, failed)
		}
		return string(text)
	}
	c = contents{read("--cert-file", o.CertFile), read("--key-file", o.KeyFile), read("--trusted-ca-file", o.TrustedCAFile), read("--client-crl-file", o.ClientCRLFile)}
	return c, err
}

func (o Options) parse(c contents) (*tls.Config, error) {
	cert, err := tls.X509KeyPair([]byte(c.cert), []byte(c.key))
	if err != nil {
		return nil, fmt.Errorf("--cert-file and --key-file: %w", err)
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{cert},
		MinVersion:   versions[o.MinVersion],
		// Whoever offers both may have come for gRPC, and the JSON gateway works over either.
		NextProtos: []string{"h2", "http/1.1"},
		// A resumed session would outlive the trust that it was made under.
		SessionTicketsDisabled: true,
	}
	if o.TrustedCAFile != "" {
		config.ClientAuth = tls.RequireAndVerifyClientCert
		if config.ClientCAs, err = parsePool([]byte(c.ca), o.TrustedCAFile); err != nil {
			return nil, fmt.Errorf("--trusted-ca-file: %w", err)
		}
	}
	if o.ClientCRLFile != "" {
		revoked, err := parseRevoked([]byte(c.crl))
		if err != nil {
			return nil, fmt.Errorf("--client-crl-file: %w", err)
		}
		config.VerifyConnection = revoked.check
	}
	return config, nil
}

// ReadPool returns the certificates in a PEM file, which must hold some.
func ReadPool(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parsePool(text, path)
}

func parsePool(text []byte, path string) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("no certificate in %s", path)
	}
	return pool, nil
}

// serials is a set of certificates' serial numbers.
type serials map[string]bool

func parseRevoked(der []byte) (serials, error) {
	var lists [][]byte
	for block, rest := pem.Decode(der); block != nil; block, rest = pem.Decode(rest) {
		lists = append(lists, block.Bytes)
	}
	if lists == nil {
		lists = [][]byte{der}
	}
	revoked := serials{}
	for _, der := range lists {
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, err
		}
		for _, entry := range list.RevokedCertificateEntries {
			revoked[entry.SerialNumber.String()] = true
		}
	}
	return revoked, nil
}

func (revoked serials) check(state tls.ConnectionState) error {
	for _, cert := range state.PeerCertificates {
		if revoked[cert.SerialNumber.String()] {
			return fmt.Errorf("certificate %x has been revoked", cert.SerialNumber)
		}
	}
	return nil
}
