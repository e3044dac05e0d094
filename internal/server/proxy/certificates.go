package proxy

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const certificateCheckInterval = 2 * time.Second

// watchCertificates reports files that would fail new connections, or a restart. Open connections go on, so nothing else shows it.
// It looks twice, since a certificate and its key are not replaced at one instant.
func (p *Proxy) watchCertificates() {
	toNodes, warning := p.config.NodeTLS, rate.Sometimes{Interval: 30 * time.Second}
	for failed := false; wait.Sleep(p.running, certificateCheckInterval) == nil; {
		err := cmp.Or(p.config.ClientTLS.Check(), certs.CheckClientFiles(toNodes.CertFile, toNodes.KeyFile, toNodes.CAFile))
		var text string
		if err != nil && failed {
			text = "new connections or a restart may fail: " + err.Error()
			warning.Do(func() { p.monitor.logger.Warn("trouble", "kind", "certificates", "what", text) })
		}
		p.monitor.badFiles.Store(text)
		failed = err != nil
	}
}
