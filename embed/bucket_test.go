package embed_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func TestANodeThatIsClosedKeepsNoConnectionToItsBucket(t *testing.T) {
	bucket := emulatortest.Start(t, emulator.Settings{}).URL("p")
	_, endpoint, _ := strings.Cut(bucket, "endpoint=")
	store, err := url.Parse(endpoint)
	check(t, err)
	var open atomic.Int32
	front := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(store))
	front.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		open.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	front.Start()
	defer front.Close()
	bucket = strings.Replace(bucket, endpoint, front.URL, 1)

	check(t, embed.Init(t.Context(), bucket))
	n := start(t, embed.Config{DataDir: t.TempDir(), Bucket: bucket})
	swap(t, n, "value")
	check(t, n.Close())
	// One that is left idle closes by itself after 15 s.
	for began := time.Now(); open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatalf("%d are open", open.Load())
		}
	}
}
