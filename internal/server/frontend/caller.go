package frontend

import (
	"context"
	"net/netip"
	"strings"

	"github.com/cairn-kv/cairn/internal/base/incoming"
)

// ClientKey is the metadata by which a proxy names the address of its own client. Anyone may send it, since it
// gains nothing: no limit or right goes by it, and it only divides the share of whoever has sent it.
const ClientKey = "cairn-client"

// A Caller is whom a call comes from.
type Caller struct {
	User    string // is empty unless the call has proved one
	Address string // for IPv6, of its /64
	// Via is empty unless Address is only the word of another, as of a proxy. It is then that one's address.
	Via string
}

// String is for logs and tables.
func (c Caller) String() string {
	text := c.Address
	if c.Via != "" {
		text += " via " + c.Via
	}
	if c.User != "" {
		text = c.User + " at " + text
	}
	return text
}

// CallerOf returns the caller of a call that has been let in. It does not wait, and for gRPC it allocates nothing.
func (s *Frontend) CallerOf(ctx context.Context) Caller {
	c := Caller{User: AccountOf(ctx).User(), Address: s.Client(ctx).Address}
	if named := incoming.Values(ctx, ClientKey); len(named) > 0 && isAddress(named[0]) {
		c.Address, c.Via = named[0], c.Address
	}
	return c
}

// isAddress refuses a zone, which could be any text.
func isAddress(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil && !strings.Contains(text, "%")
}
