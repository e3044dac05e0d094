package frontend

import (
	"crypto/tls"
	"crypto/x509"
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

// closeRevoked closes each connection whose certificate has been revoked, or whose CA has been removed, until Stop.
func (s *Frontend) closeRevoked() {
	if s.options.TLS == nil || s.options.TLS.GetConfigForClient == nil {
		return
	}
	for wait.Sleep(s.running, revocationInterval) == nil {
		config, err := s.options.TLS.GetConfigForClient(nil)
		if err != nil { // a list that is half written must not cut off a whole fleet
			s.warnings.Do(func() { s.options.Logger.Error("refusing every new connection from clients", "error", err) })
			continue
		}
		for c, shown := range s.connections.certified.Range {
			c, shown := c.(*connection), shown.(*certified)
			if shown.checked == config {
				continue
			}
			shown.checked = config
			if err := config.VerifyConnection(tls.ConnectionState{VerifiedChains: shown.chains}); err != nil {
				s.options.ObserveDenial(auth.DeniedHandshake)
				s.logRefusal(c, err)
				c.Conn.Close() // whoever serves the socket then fails to read it, and closes c
			}
		}
	}
}
