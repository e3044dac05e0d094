package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// Config is all that an operator says about a proxy.
type Config struct {
	// Endpoints are the client addresses of some nodes. The proxy finds the rest.
	Endpoints []string
	// ClusterID, in hexadecimal, is the cluster to serve. By default that is the one that
	// most endpoints lead to at the start.
	ClusterID string
	NodeTLS   NodeTLS
	// LendIdentity lets a caller without a token act as the user in NodeTLS's certificate.
	LendIdentity bool

	ClientListen string
	// ClientAdvertise are the URLs that MemberList gives for every member. By
	// default there is one, the address that the caller reached.
	ClientAdvertise []string
	ClientTLS       certs.Options
	InsecureListen  bool   // lets anyone come from another machine
	HTTPListen      string // may be empty
	Profiling       bool   // on HTTPListen
	API             frontend.Options
}

// NodeTLS names the PEM files for connections to the nodes. They are read again for each connection.
type NodeTLS struct{ CAFile, CertFile, KeyFile string }

func (c *Config) validate() error {
	switch {
	case len(c.Endpoints) == 0:
		return errors.New("--endpoints is required, as HOST:PORT,HOST:PORT")
	case (c.NodeTLS.CertFile == "") != (c.NodeTLS.KeyFile == ""):
		return errors.New("--cert and --key go together")
	case c.LendIdentity && c.NodeTLS.CertFile == "":
		return errors.New("--lend-identity needs the identity to lend: give --cert and --key")
	case c.usesTLS() && c.anyEndpointStarts("http://"):
		return errors.New("--endpoints: all are reached in the same way, so none may be http:// beside https://, --cacert or --cert")
	case c.API.MaxRequestBytes < 0 || slices.Min(c.API.Limits[:]) < 0:
		return errors.New("the --max-* limits must not be negative")
	}
	return nil
}

func (c *Config) usesTLS() bool { return c.NodeTLS != NodeTLS{} || c.anyEndpointStarts("https://") }

func (c *Config) anyEndpointStarts(prefix string) bool {
	return slices.ContainsFunc(c.Endpoints, func(endpoint string) bool { return strings.HasPrefix(endpoint, prefix) })
}

// checkExposure refuses a client port that would be open by oversight, or that the proxy would call itself.
func (c *Config) checkExposure(bound *net.TCPAddr) error {
	switch {
	case slices.ContainsFunc(c.Endpoints, func(endpoint string) bool { return leadsTo(endpoint, bound) }):
		return fmt.Errorf("--endpoints names the proxy's own --client-listen %s", c.ClientListen)
	case bound.IP.IsLoopback() || c.InsecureListen:
		return nil
	case c.API.TLS == nil:
		return fmt.Errorf("--client-listen %s is open to other machines, without TLS: give --cert-file and --key-file, or --insecure-listen", c.ClientListen)
	case c.NodeTLS.CertFile != "" && c.ClientTLS.TrustedCAFile == "":
		return fmt.Errorf("--client-listen %s would let anyone reach the nodes on the proxy's --cert: give --trusted-ca-file, or --insecure-listen", c.ClientListen)
	}
	return nil
}

// leadsTo reports whether an endpoint is plainly the listener's address.
func leadsTo(endpoint string, bound *net.TCPAddr) bool {
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://"))
	ip := net.ParseIP(strings.Replace(host, "localhost", "127.0.0.1", 1))
	return port == fmt.Sprint(bound.Port) && (ip.Equal(bound.IP) || ip.IsLoopback() && bound.IP.IsUnspecified())
}

// diagnosisTimeout bounds a handshake that is made only to explain a failure.
const diagnosisTimeout = 5 * time.Second

// lacksCA reports whether a node speaks TLS that the proxy is not set up for. Such a
// node hangs up on plain text without a word, so it takes a handshake to find out.
func (c *Config) lacksCA(address string) bool {
	if c.NodeTLS.CAFile != "" {
		return false
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: diagnosisTimeout}, "tcp", address, nil)
	if err == nil {
		conn.Close()
		return !c.usesTLS()
	}
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	return unverified
}

func (c *Config) nodeCredentials(logger *slog.Logger) (_ credentials.TransportCredentials, err error) {
	if !c.usesTLS() {
		return insecure.NewCredentials(), nil
	}
	r := reloading{TransportCredentials: credentials.NewTLS(nil)}
	if c.NodeTLS.CAFile != "" {
		if r.cas, err = certs.FollowCAs("--cacert", c.NodeTLS.CAFile, logger); err != nil {
			return nil, err
		}
	}
	if c.NodeTLS.CertFile != "" {
		r.pair, err = certs.FollowPair("--cert and --key", c.NodeTLS.CertFile, c.NodeTLS.KeyFile, logger)
	}
	return r, err
}

// reloading makes each handshake with what the files hold then.
type reloading struct {
	credentials.TransportCredentials
	cas  *certs.Followed[certs.CAs]       // nil for the system's
	pair *certs.Followed[tls.Certificate] // may be nil
}

func (r reloading) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if cas := r.cas.Latest(); cas != nil {
		config.RootCAs = cas.Pool
	}
	if pair := r.pair.Latest(); pair != nil {
		config.Certificates = []tls.Certificate{*pair}
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, raw)
}

func (r reloading) Clone() credentials.TransportCredentials { return r }
