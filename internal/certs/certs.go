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
	"strings"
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
	f := &follower{Options: o, logger: logger, seen: o.stamp()}
	var err error
	if f.config, err = o.load(); err != nil {
		return nil, err
	}
	return &tls.Config{GetConfigForClient: f.current}, nil
}

type follower struct {
	Options
	logger *slog.Logger

	mu     sync.Mutex // guards seen and config
	seen   string     // the stamp of the last attempt to load
	config *tls.Config
}

func (f *follower) current(*tls.ClientHelloInfo) (*tls.Config, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if stamp := f.stamp(); stamp != f.seen {
		f.seen = stamp
		// A certificate and its key are not replaced at one instant.
		if config, err := f.load(); err != nil {
			f.logger.Warn("keeping the client port's last certificates", "error", err)
		} else {
			f.config = config
			f.logger.Info("reloaded the client port's certificates", "expires", config.Certificates[0].Leaf.NotAfter)
		}
	}
	return f.config, nil
}

// stamp returns a text that changes when any of the files does.
func (o Options) stamp() string {
	var stamp strings.Builder
	for _, path := range []string{o.CertFile, o.KeyFile, o.TrustedCAFile, o.ClientCRLFile} {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&stamp, info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return stamp.String()
}

func (o Options) load() (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(o.CertFile, o.KeyFile)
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
		if config.ClientCAs, err = ReadPool(o.TrustedCAFile); err != nil {
			return nil, fmt.Errorf("--trusted-ca-file: %w", err)
		}
	}
	if o.ClientCRLFile != "" {
		revoked, err := readRevoked(o.ClientCRLFile)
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
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("no certificate in %s", path)
	}
	return pool, nil
}

// serials is a set of certificates' serial numbers.
type serials map[string]bool

func readRevoked(path string) (serials, error) {
	der, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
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
