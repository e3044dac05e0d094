package frontend

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A stranger is a caller who has shown no trusted certificate to a process that listens beyond
// loopback. Only a token lets one in, so while authentication is off nothing does. That can change
// while a node runs, so it is judged for each call, not at the start. A caller over loopback may be
// a balancer or a tunnel, so it is spared only to set up users. See journal/420-strangers.md.

// StrangerKey is the metadata by which the JSON gateway and a proxy pass on that their caller
// is a stranger. It only takes rights away, so it is believed whoever sends it.
const StrangerKey = "cairn-stranger"

// IsStranger reports whether a call is a stranger's.
func IsStranger(ctx context.Context) bool {
	if c := connectionOf(ctx); c != nil && !c.trusted && !(c.local && managesUsers(ctx)) {
		return true
	}
	return len(incoming.Values(ctx, StrangerKey)) > 0
}

func managesUsers(ctx context.Context) bool {
	return strings.HasPrefix(grpcserver.CallOf(ctx).Method(), requestid.AuthPrefix)
}

// overLoopback looks at both ends, because a service mesh relays other machines' connections
// from a loopback address to the pod's own.
func overLoopback(conn net.Conn) bool {
	return !isPublic(conn.RemoteAddr()) && !isPublic(conn.LocalAddr())
}

// markingStrangers has the gateway send StrangerKey with the calls that it makes for a stranger.
func markingStrangers(gateway http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := connectionOf(r.Context()); !c.trusted && !(c.local && strings.HasPrefix(r.URL.Path, "/v3/auth/")) {
			r.Header.Set(runtime.MetadataHeaderPrefix+StrangerKey, "true")
		}
		gateway.ServeHTTP(w, r)
	})
}

// WithoutStrangers keeps strangers from a page of the client port. No token lets one in, since Prometheus has none.
func WithoutStrangers(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !connectionOf(r.Context()).trusted {
			http.Error(w, "cairn: show a certificate from --trusted-ca-file, or ask at --http-listen", http.StatusUnauthorized)
			return
		}
		page.ServeHTTP(w, r)
	})
}
