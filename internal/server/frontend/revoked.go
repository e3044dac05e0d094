package frontend

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// revocationInterval is how long an open connection may outlive the trust in its certificate.
const revocationInterval = time.Second

// certified is what a connection was let in on. Only closeRevoked uses it.
type certified struct {
	chains  [][]*x509.Certificate
	checked *tls.Config // the last that they passed
}

var errExpired = errors.New("its certificate has expired")

// expired reports whether each chain has a certificate that a handshake would no longer take.
func (c *certified) expired(now time.Time) bool {
	return !slices.ContainsFunc(c.chains, func(chain []*x509.Certificate) bool {
		return !slices.ContainsFunc(chain, func(cert *x509.Certificate) bool { return now.After(cert.NotAfter) })
	})
}

// closeRevoked closes each connection whose certificate has expired or been revoked, or whose CA has been removed, until Stop.
func (s *Frontend) closeRevoked() {
	if s.options.TLS == nil || s.options.TLS.GetConfigForClient == nil {
		return
	}
	for wait.Doze(s.running, revocationInterval) == nil {
		config, err := s.options.TLS.GetConfigForClient(nil)
		if err != nil { // a list that is half written must not cut off a whole fleet
			s.warnings.Do(func() { s.options.Logger.Error("refusing every new connection from clients", "error", err) })
		}
		now := time.Now()
		for c, shown := range s.connections.certified.Range {
			c, shown := c.(*connection), shown.(*certified)
			var refusal error
			if shown.expired(now) {
				refusal = errExpired
			} else if config != nil && shown.checked != config {
				shown.checked, refusal = config, config.VerifyConnection(tls.ConnectionState{VerifiedChains: shown.chains})
			}
			if refusal != nil {
				s.options.ObserveDenial(auth.DeniedHandshake)
				s.logRefusal(c, refusal)
				c.Conn.Close() // whoever serves the socket then fails to read it, and closes c
			}
		}
	}
}
