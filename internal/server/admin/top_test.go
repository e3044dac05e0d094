package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/server/activity"
)

func TestOnlyCallersWhoCouldReachTheClientPortAreShownKeys(t *testing.T) {
	for _, c := range []struct {
		clients, from, at string // a node with only Unix sockets has no address for clients
		want              int
	}{
		{"", "127.0.0.1", "127.0.0.1", http.StatusForbidden},
		{"127.0.0.1", "127.0.0.1", "127.0.0.1", http.StatusOK},
		{"10.0.0.1", "127.0.0.1", "127.0.0.1", http.StatusOK},
		{"10.0.0.1", "10.0.0.2", "10.0.0.1", http.StatusOK},
		{"127.0.0.1 10.0.0.1", "192.0.2.2", "192.0.2.1", http.StatusForbidden},
		{"::", "192.0.2.2", "192.0.2.1", http.StatusOK},
	} {
		sources := &Sources{Top: func(context.Context, bool, activity.TopRequest) (activity.Top, error) { return activity.Top{}, nil }}
		for ip := range strings.FieldsSeq(c.clients) {
			sources.ClientIPs = append(sources.ClientIPs, net.ParseIP(ip))
		}
		var s Server
		s.Show(sources)
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.at)})
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/top", nil)
		r.RemoteAddr = c.from + ":1"
		if s.serveTop(w, r); w.Code != c.want {
			t.Errorf("%+v got %d", c, w.Code)
		}
	}
}
