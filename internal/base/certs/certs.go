// Package certs follows the operator's certificates, keys, CAs and revocation lists, for every
// port of a node or a proxy. Each handshake uses what the files hold then.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
	CipherSuites  string // for TLS 1.2, with commas between them; empty for Go's default
}

var versions = map[string]uint16{"": tls.VersionTLS12, "TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}

// ServerConfig returns the TLS of a client port, or nil if o names no files.
//
// Its GetConfigForClient takes nil too, and returns the same pointer until a file changes. That
// one's VerifyConnection says whether a connection that was made earlier is still trusted. Beside an error, it goes by the CAs alone.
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
	suites, err := o.cipherSuites()
	if err != nil {
		return nil, err
	}
	s := &server{minVersion: versions[o.MinVersion], suites: suites, logger: logger}
	if s.pair, err = FollowPair("--cert-file and --key-file", o.CertFile, o.KeyFile, logger); err != nil {
		return nil, err
	}
	if o.TrustedCAFile != "" {
		if s.cas, err = FollowCAs("--trusted-ca-file", o.TrustedCAFile, logger); err != nil {
			return nil, err
		}
	}
	if o.ClientCRLFile != "" {
		if s.revoked, err = follow("--client-crl-file", logger, s.parseRevocations, o.ClientCRLFile); err != nil {
			return nil, err
		}
	}
	if _, err := s.current(nil); err != nil {
		return nil, err
	}
	return &tls.Config{GetConfigForClient: s.current}, nil
}

// A server follows each kind of file apart, so that a half-replaced key holds up no revocation.
type server struct {
	minVersion uint16
	suites     []uint16
	logger     *slog.Logger
	pair       *Followed[tls.Certificate]
	cas        *Followed[CAs]         // may be nil
	revoked    *Followed[revocations] // may be nil

	mu     sync.Mutex // guards made and config
	made   contents
	config *tls.Config
}

type contents struct {
	pair    *tls.Certificate
	cas     *CAs
	revoked *revocations
}

func (s *server) parseRevocations(files [][]byte) (*revocations, error) {
	all, err := parseRevocations(files[0])
	for _, l := range all {
		if !slices.ContainsFunc(s.cas.Latest().all, l.names) {
			s.logger.Warn("a list in --client-crl-file is from no CA in --trusted-ca-file, so it counts only if its issuer is an intermediate CA", "issuer", l.issuer)
		}
	}
	return &all, err
}

func (s *server) current(*tls.ClientHelloInfo) (*tls.Config, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	revoked, err := s.revoked.load()
	if err != nil { // the last good list will not do: this one may have been meant to shut someone out
		return s.withoutLists(), err
	}
	now := contents{s.pair.Latest(), s.cas.Latest(), revoked}
	if now == s.made {
		return s.config, nil
	}
	if revoked != nil {
		if err := revoked.checkSignatures(now.cas); err != nil {
			return s.withoutLists(), err
		}
	}
	s.made, s.config = now, &tls.Config{
		Certificates: []tls.Certificate{*now.pair},
		MinVersion:   s.minVersion,
		CipherSuites: s.suites,
		// Whoever offers both may have come for gRPC, and the JSON gateway works over either.
		NextProtos: []string{"h2", "http/1.1"},
		// A resumed session would outlive the trust that it was made under.
		SessionTicketsDisabled: true,
	}
	if now.cas != nil {
		s.config.ClientAuth, s.config.ClientCAs, s.config.VerifyConnection = tls.RequireAndVerifyClientCert, now.cas.Pool, now.verify
	}
	return s.config, nil
}

// withoutLists is good for no handshake, but keeps a bad list from holding up the removal of a CA.
func (s *server) withoutLists() *tls.Config {
	return &tls.Config{VerifyConnection: contents{cas: s.cas.Latest()}.verify}
}

// verify refuses a client if any of its chains has a revoked certificate, or none ends at a trusted CA.
func (c contents) verify(state tls.ConnectionState) error {
	trusted := false
	for _, chain := range state.VerifiedChains {
		if c.revoked != nil {
			if err := c.revoked.checkChain(chain, c.cas); err != nil {
				return err
			}
		}
		key := chain[len(chain)-1].RawSubjectPublicKeyInfo // which outlasts a renewal of the CA's certificate
		trusted = trusted || slices.ContainsFunc(c.cas.all, func(ca *x509.Certificate) bool { return bytes.Equal(ca.RawSubjectPublicKeyInfo, key) })
	}
	if !trusted {
		return errors.New("its CA is no longer in --trusted-ca-file")
	}
	return nil
}
