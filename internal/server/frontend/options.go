package frontend

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// The defaults of Options.
const (
	// DefaultMaxRequestBytes is etcd's.
	DefaultMaxRequestBytes = 1536 << 10
	// DefaultWriteTimeout outlasts the slowest takeover, which waits for a
	// leader lease to lapse.
	DefaultWriteTimeout = 20 * time.Second
)

// MessageOverheadBytes is how far over the limit a message still gets etcd's error, not gRPC's.
const MessageOverheadBytes = 512 << 10

// Options configures a Frontend. A zero field means its default.
type Options struct {
	// Loop moves the connections that make prompt calls to package loop, where a node's peers and its log are.
	Loop            bool
	MaxRequestBytes int           // of one write
	WriteTimeout    time.Duration // also bounds a response's wait for room
	Limits          quota.Limits
	TLS             *tls.Config // nil for plain text
	// ClientCertAuth takes the common name in a client's certificate as its user.
	ClientCertAuth bool
	// CallEnded is grpcserver.Options.Ended.
	CallEnded func(*grpcserver.Call, time.Duration, error)
	// Exposed says that the process listens beyond loopback, so that its callers need credentials.
	Exposed bool
	// AdmitStrangers lets them in without, while authentication is off.
	AdmitStrangers bool
	Logger         *slog.Logger
	// Zone is shown to the clients that follow the cluster, which may prefer their own.
	Zone string
	// ConnContext, if not nil, adds values to the context of all the calls on one gRPC connection.
	ConnContext func(context.Context, net.Conn) context.Context
	// Repeatable, if not nil, returns a context in which a read or a write may be handled again and is applied
	// only once. A response that finds no room is then dropped, and asked for again when there is some.
	Repeatable func(context.Context) context.Context
	// ObserveDenial, if not nil, is called for each caller that is turned away.
	ObserveDenial func(auth.Denial)

	// Without these two, authentication is left to others.

	// UserOfCall returns a call's user, or "" and whether it ought to have one. It must not block.
	UserOfCall func(context.Context) (name string, anonymous bool)
	// Vet refuses a call that is anonymous, and ought not to be.
	Vet func(context.Context) error
}
