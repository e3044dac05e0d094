package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// certificateCheckInterval is long enough that parsing a large revocation list each time costs little.
const certificateCheckInterval = 2 * time.Second

// certificateCheckTimeout is far longer than that parsing takes.
const certificateCheckTimeout = 5 * time.Second

// watchCertificates reports files that would fail new connections, or a restart. Open connections go on, so nothing else shows it.
func (p *deps) watchCertificates(ctx context.Context) {
	disk := wait.Disk{Timeout: certificateCheckTimeout}
	check := func() {
		var err error
		if disk.Try(func() {
			err = cmp.Or(p.ClientTLS.Check(), certs.CheckFiles("--peer-", p.PeerTLS.Cert, p.PeerTLS.Key, p.PeerTLS.CA))
		}) {
			p.admin.ObserveCertificates(err)
		} else {
			p.admin.ObserveCertificates(errors.New("the disk that has the certificates does not answer"))
		}
	}
	check()
	every(ctx, certificateCheckInterval, check)
}
