package remote

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

func TestACopyGoesThroughTheProxyAndTLSAndOnlyWhileItsGuardAllows(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		var puts, tunnels atomic.Int32
		store := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if io.Copy(io.Discard, r.Body); puts.Add(1) == 1 {
				<-r.Context().Done()
			}
		}))
		defer store.Close()
		ctx, cancel := context.WithTimeout(t.Context(), StallTimeout-time.Second)
		defer cancel()
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			tunnels.Add(1)
			far, err := net.Dial("tcp", store.Listener.Addr().String())
			if err != nil {
				t.Error(err)
				return
			}
			defer far.Close()
			near, _, _ := w.(http.Hijacker).Hijack()
			defer near.Close()
			io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
			go io.Copy(near, far)
			io.Copy(far, near)
		}))
		defer proxy.Close()
		pool := store.Client().Transport.(*http.Transport).Clone()
		pool.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})
		client, lapsed := Client(ctx, pool), errors.New("the lease has lapsed")
		ctx = bucket.WithGuard(ctx, func() error {
			if deposed && tunnels.Load() > 1 { // which is after the copy was granted
				return lapsed
			}
			return nil
		})
		_, err := repeat(ctx, newRepeater(), putKind(4), func(ctx context.Context) (int, error) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, store.URL, strings.NewReader("data"))
			response, err := client.Do(request)
			if err != nil {
				return 0, err
			}
			return 0, response.Body.Close()
		})
		if deposed && (!errors.Is(err, lapsed) || puts.Load() > 1) || !deposed && (err != nil || tunnels.Load() < 2) {
			t.Errorf("deposed: %v; got %v after %d puts through %d tunnels", deposed, err, puts.Load(), tunnels.Load())
		}
	}
}
