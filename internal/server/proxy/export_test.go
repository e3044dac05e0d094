package proxy

import (
	"net"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// Refusals returns how often something has found no room in flight.
func (p *Proxy) Refusals() int64 { return p.frontend.Usage()[quota.Bytes].Refusals }

// WrapListener must precede Serve.
func (p *Proxy) WrapListener(wrap func(net.Listener) net.Listener) { p.clients = wrap(p.clients) }

// WritesWaited returns how long all have for their turns.
func (p *Proxy) WritesWaited() time.Duration { return p.gate.Stats().Waited }
