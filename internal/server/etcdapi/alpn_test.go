package etcdapi_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestEveryOfferOfProtocolsCanUseGRPCAndTheGateway(t *testing.T) {
	ca := certstest.NewCA(t)
	address, alice := serveWith(t, secure(ca)), ca.Issue("alice")
	for _, offer := range [][]string{{"h2", "http/1.1"}, {"http/1.1", "h2"}, {"h2"}, {"http/1.1"}, nil} {
		config := ca.Client(alice)
		config.NextProtos = offer
		if err := get(t.Context(), dialFrom(t, 1, address, grpc.WithTransportCredentials(credentials.NewTLS(config))), "a"); err != nil {
			t.Errorf("gRPC, offering %v: %v", offer, err)
		}
		// A proxy in front may speak HTTP/2 whatever was agreed, and net/http may speak HTTP/1.
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
		}
		if err := get(t.Context(), dialFrom(t, 1, address, grpc.WithContextDialer(dial)), "a"); err != nil {
			t.Errorf("gRPC in a tunnel, offering %v: %v", offer, err)
		}
		for _, http2 := range []bool{true, false} {
			browser := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: http2}}
			if code, text := post(browser, "https://"+address+"/v3/kv/range", `{"key":"YQ=="}`); code != http.StatusOK {
				t.Errorf("JSON, offering %v, with HTTP/2 %v: %d %s", offer, http2, code, text)
			}
		}
	}
}

// overHTTP2 returns a client that keeps to one connection of HTTP/2, in plain text.
func overHTTP2(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// A load balancer sends all its clients' requests, and its health checks, down one connection.
func TestOneConnectionCarriesGRPCAndJSON(t *testing.T) {
	f, browser := serve(t), overHTTP2(t)
	base := "http://" + f.address
	requests, send := io.Pipe()
	defer send.Close()
	go fmt.Fprint(send, `{"create_request":{"key":"YQ=="}}`)
	watch := must(browser.Post(base+"/v3/watch", "application/json", requests))
	events := bufio.NewReader(watch.Body)
	if line := must(events.ReadString('\n')); !strings.Contains(line, "created") || watch.ProtoMajor != 2 {
		t.Errorf("%s: %s", watch.Proto, line)
	}

	// Together these are more than a stream's window and a connection's.
	value := base64.StdEncoding.EncodeToString(make([]byte, 1<<20))
	for range 16 {
		if code, text := post(browser, base+"/v3/kv/put", `{"key":"YQ==","value":"`+value+`"}`); code != http.StatusOK {
			t.Fatal(code, text)
		}
		if line := must(events.ReadString('\n')); !strings.Contains(line, value) {
			t.Fatalf("the watch got %.200s", line)
		}
		must(fmt.Fprint(send, strings.Repeat(" ", 1<<17)))
	}
	const rangeOfB = "\x00\x00\x00\x00\x03\x0a\x01b"
	call := must(browser.Post(base+"/etcdserverpb.KV/Range", "application/grpc", strings.NewReader(rangeOfB)))
	if must(io.ReadAll(call.Body)); call.Trailer.Get("Grpc-Status") != "0" {
		t.Errorf("gRPC: %v %v", call.Header, call.Trailer)
	}
	for path, want := range map[string]int{"/health": 200, "/version": 200, "/nothing": 404, "/v3/kv/range": 501} {
		for _, method := range []string{"GET", "HEAD"} {
			response := must(browser.Do(must(http.NewRequest(method, base+path, nil))))
			if body := must(io.ReadAll(response.Body)); response.StatusCode != want || (len(body) == 0) != (method == "HEAD") {
				t.Errorf("%s %s: %s %s", method, path, response.Status, body)
			}
		}
	}
	watch.Body.Close()
	eventually(t, "nothing is held", func() bool { return f.inFlight() == 0 && f.server.Usage()[quota.Streams].Held == 0 })
}

func TestJSONOverHTTP2IsHeldToTheLimits(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Streams: 8, quota.Bytes: 1 << 20}})
	browser, base := overHTTP2(t), "http://"+f.address
	if code, text := post(browser, base+"/v3/kv/put", `{"key":"YQ==","value":"`+strings.Repeat("A", 1<<20)+`"}`); code != http.StatusTooManyRequests {
		t.Error("too many bytes:", code, text)
	}
	for opened := 0; ; opened++ {
		watch := must(browser.Post(base+"/v3/watch", "application/json", strings.NewReader(`{"create_request":{"key":"YQ=="}}`)))
		defer watch.Body.Close()
		if watch.StatusCode == http.StatusTooManyRequests && opened > 0 {
			break
		} else if watch.StatusCode != http.StatusOK || opened > 8 {
			t.Fatalf("watch %d: %s", opened, watch.Status)
		}
	}
}
