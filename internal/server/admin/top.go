package admin

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"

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
	var top activity.Top
	err := activity.ErrNeedsCredentials
	if reaches(r, sources.ClientIPs) {
		top, err = sources.Top(r.Context(), overLoopback(r), pageTop)
	}
	switch {
	case errors.Is(err, activity.ErrNeedsCredentials):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		writeJSON(w, top)
	}
}

// reaches reports whether r's sender could connect to one of these addresses of this machine. Who may open a Unix socket, r does not show.
func reaches(r *http.Request, ips []net.IP) bool {
	return slices.ContainsFunc(ips, func(ip net.IP) bool { return overLoopback(r) || ip.IsUnspecified() || ip.Equal(localIP(r)) })
}

// overLoopback looks at both ends, as the client port does: a service mesh relays other machines' connections from a loopback address.
func overLoopback(r *http.Request) bool {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // the zero address is not loopback
	return remote.Addr().IsLoopback() && localIP(r).IsLoopback()
}

func localIP(r *http.Request) net.IP {
	if local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); local != nil {
		return local.IP
	}
	return nil
}
