package node

import (
	"cmp"
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
)

// certificateCheckInterval is long enough that parsing a large revocation list each time costs little.
const certificateCheckInterval = 2 * time.Second

// watchCertificates reports files that would fail new connections, or a restart. Open connections go on, so nothing else shows it.
func (p *deps) watchCertificates(ctx context.Context) {
	check := func() {
		p.admin.ObserveCertificates(cmp.Or(p.ClientTLS.Check(), certs.CheckFiles("--peer-", p.PeerTLS.Cert, p.PeerTLS.Key, p.PeerTLS.CA)))
	}
	check()
	every(ctx, certificateCheckInterval, check)
}
