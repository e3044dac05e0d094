package admin

import (
	"errors"
	"net"
	"net/http"
	"net/netip"

	"github.com/cairn-kv/cairn/internal/server/activity"
)

// pageTop is what the status page shows.
var pageTop = activity.TopRequest{Seconds: 3, Rows: 8}

func (s *Server) serveTop(w http.ResponseWriter, r *http.Request) {
	sources := s.sources.Load()
	if sources == nil || sources.Top == nil {
		http.Error(w, "this node is starting", http.StatusServiceUnavailable)
		return
	}
	switch top, err := sources.Top(r.Context(), overLoopback(r), pageTop); {
	case errors.Is(err, activity.ErrNeedsCredentials):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		writeJSON(w, top)
	}
}

// overLoopback looks at both ends, as the client port does: a service mesh relays other machines' connections from a loopback address.
func overLoopback(r *http.Request) bool {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // the zero address is not loopback
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return remote.Addr().IsLoopback() && local != nil && local.IP.IsLoopback()
}
