package proxy_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// switchboard returns an address, and what makes it lead to another. That ends its connections.
func switchboard(t *testing.T) (address string, leadTo func(string)) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var mu sync.Mutex
	var target string
	var open []net.Conn
	leadTo = func(next string) {
		mu.Lock()
		defer mu.Unlock()
		for _, conn := range open {
			conn.Close()
		}
		target, open = next, nil
	}
	t.Cleanup(func() { l.Close(); leadTo("") })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			mu.Lock()
			if target == "" {
				in.Close()
			} else if out, err := net.Dial("tcp", target); err != nil {
				in.Close()
			} else {
				open = append(open, in, out)
				go io.Copy(in, out)
				go io.Copy(out, in)
			}
			mu.Unlock()
		}
	}()
	return l.Addr().String(), leadTo
}

func TestAProxyWhoseEndpointsLeadToAnotherClusterIsUnreadyButLive(t *testing.T) {
	t.Parallel()
	of := func(id uint64) string {
		return serveAltered(t, apitest.NewNode(t), func(c *etcdapi.Cluster) { c.ID, c.Members = id, nil })
	}
	own, other := of(7), of(8)
	endpoint, leadTo := switchboard(t)
	leadTo(own)
	address := start(t, proxy.Config{Endpoints: []string{endpoint}})
	await := func(path, want string) {
		for _, text := fetch(t, nil, "http://"+address+path, ""); !strings.Contains(text, want); _, text = fetch(t, nil, "http://"+address+path, "") {
			time.Sleep(20 * time.Millisecond)
		}
	}
	requireLivez := func(when string, want int) {
		if code, text := fetch(t, nil, "http://"+address+"/livez", ""); code != want {
			t.Errorf("%s: %d %s", when, code, text)
		}
	}
	await("/readyz", "ok")
	leadTo("")
	await("/readyz", "no node can be reached")
	requireLivez("with no node", http.StatusOK)
	leadTo(other)
	await("/readyz", "restart the proxy")
	requireLivez("with another cluster", http.StatusOK)
	leadTo(own)
	await("/readyz", "ok")
	requireLivez("with its own again", http.StatusOK)
}
