package etcdapi_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const watchOfA = `{"create_request":{"key":"YQ=="}}`

// watchJSON returns the responses to a watch of the key "a", after the first.
func (f fixture) watchJSON(ctx context.Context, browser *http.Client, query string, header http.Header) *bufio.Reader {
	request := must(http.NewRequestWithContext(ctx, "POST", "http://"+f.address+"/v3/watch"+query, strings.NewReader(watchOfA)))
	request.Header = header
	responses := bufio.NewReader(must(browser.Do(request)).Body)
	must(responses.ReadString('\n'))
	return responses
}

// Behind a load balancer, the others on the connection are other clients.
func TestARequestWithTrailersDoesNotEndItsConnection(t *testing.T) {
	f, browser := serve(t), overHTTP2(t)
	events := f.watchJSON(t.Context(), browser, "", http.Header{})
	request := must(http.NewRequest("POST", "http://"+f.address+"/v3/kv/put", io.MultiReader(strings.NewReader(`{"key":"YQ=="}`))))
	request.Trailer = http.Header{"Checksum": {"1"}}
	if response, err := browser.Do(request); err != nil || response.StatusCode != http.StatusOK {
		t.Fatal(response, err)
	}
	must(f.Put(t.Context(), "a", "later"))
	for seen := 0; seen < 2; { // one response may have both
		line, err := events.ReadString('\n')
		if err != nil || !strings.Contains(line, `"kv"`) {
			t.Fatal(line, err)
		}
		seen += strings.Count(line, `"kv"`)
	}
}

func TestJSONWithABadHeaderIsNotToldThatAllIsWell(t *testing.T) {
	f, browser := serve(t), overHTTP2(t)
	for _, header := range [][]string{{"Grpc-Timeout", "soon"}, {"Grpc-Metadata-A-Bin", "*"}} {
		if code, text := post(browser, "http://"+f.address+"/v3/kv/put", `{"key":"YQ=="}`, header...); code != http.StatusBadRequest {
			t.Errorf("%v: %d %q", header, code, text)
		}
	}
}

func TestAllTheHeadersThatJSONKeepsAreCharged(t *testing.T) {
	f, long := serve(t), strings.Repeat("a", 20_000)
	f.watchJSON(t.Context(), overHTTP2(t), "?"+long, http.Header{"User-Agent": {long}})
	if held := f.inFlight(); held < 2*int64(len(long)) {
		t.Errorf("%d bytes are charged", held)
	}
}

func TestEventsThatWaitAsJSONAreCharged(t *testing.T) {
	const watches, valueBytes, limit, largeBytes = 12, 1 << 20, 16 << 20, 32 << 10
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: limit}})
	browser := overHTTP2(t)
	browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	var all []*bufio.Reader
	for range watches {
		all = append(all, f.watchJSON(t.Context(), browser, "", http.Header{}))
	}
	must(f.Put(t.Context(), "a", strings.Repeat("v", valueBytes)))
	eventually(t, "the events are charged", func() bool { return f.inFlight() > limit/2 })

	failures := make(chan error)
	for _, events := range all {
		go func() {
			line, err := events.ReadString('\n')
			if err == nil && len(line) < valueBytes {
				t.Error("a watch got", line)
			}
			failures <- err
		}()
	}
	for range watches {
		if err := <-failures; err != nil {
			t.Error(err)
		}
	}
	eventually(t, "the streams are idle again", func() bool { return f.inFlight() < largeBytes })
}

// The gateway's calls all share one connection, which the node would slow for such headers.
func TestTheGatewayPassesOnLittleMetadata(t *testing.T) {
	f, long := serve(t), strings.Repeat("a", 2000)
	for name, want := range map[string]int{
		"Grpc-Metadata-Token": http.StatusTooManyRequests, "Authorization": http.StatusTooManyRequests, "Cookie": http.StatusOK,
	} {
		request := must(http.NewRequest("POST", "http://"+f.address+"/v3/kv/range", strings.NewReader(`{"key":"YQ=="}`)))
		request.Header[name] = slices.Repeat([]string{long}, 20)
		response := must(http.DefaultClient.Do(request))
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s: %s", name, response.Status)
		}
	}
}

// net/http learns that a client has gone only by reading, and in most of these cases nobody is.
func TestACallAtTheGatewayEndsWhenItsClientHangsUp(t *testing.T) {
	t.Parallel()
	const named = `{"name":"YQ=="}`
	for name, c := range map[string]struct {
		path, body string
		missing    int    // bytes of the body that are announced, and not sent with it
		later      string // is sent once the call has begun
	}{
		"half a watch":              {"watch", watchOfA[:20], 100, ""},
		"a watch and half another":  {"watch", watchOfA + watchOfA[:20], 100, ""},
		"a malformed watch":         {"watch", "", 100, "}"},
		"a stranger's long watch":   {"watch", `{"create_request":{"key":"`, 100_000, strings.Repeat("a", 5000)},
		"a watch and nonsense":      {"watch", watchOfA, 100, "}"},
		"a watch and a request":     {"watch", watchOfA, 0, "GET / HTTP/1.1\r\n"},
		"half a renewal":            {"lease/keepalive", `{"ID":`, 100, ""},
		"an observer and a request": {"election/observe", named, 0, "GET / HTTP/1.1\r\n"},
		"a lock and a request":      {"lock/lock", named, 0, "GET / HTTP/1.1\r\n"},
		"a campaign and a request":  {"election/campaign", named, 0, "GET / HTTP/1.1\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := populated(t)
			must(node.Submit(t.Context(), store.Proposal{Command: store.Put(putOf("a/holder"))}))
			if strings.Contains(name, "stranger") {
				administer(node, enable)
			}
			server, address := node.Serve(t, node, etcdapi.Options{})
			conn := must(net.Dial("tcp", address))
			fmt.Fprintf(conn, "POST /v3/%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", c.path, len(c.body)+c.missing, c.body)
			eventually(t, "the call begins", func() bool { return server.Usage()[quota.Streams].Held > 0 })
			fmt.Fprint(conn, c.later)
			conn.Close()
			eventually(t, "all is given back", func() bool {
				return !slices.ContainsFunc(server.Usage(), func(u quota.Usage) bool { return u.Held > 0 })
			})
		})
	}
}

func TestAWatchThatCannotBeReadIsToldWhyThoughItsBodyIsUnfinished(t *testing.T) {
	for name, c := range map[string]struct{ body, reason string }{
		"a malformed watch":       {"}", "invalid character"},
		"a watch and nonsense":    {watchOfA + "}", "invalid character"},
		"a stranger's long watch": {`{"create_request":{"key":"` + strings.Repeat("a", 5000), "user name is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			node := populated(t)
			if strings.Contains(name, "stranger") {
				administer(node, enable)
			}
			server, address := node.Serve(t, node, etcdapi.Options{})
			conn := must(net.Dial("tcp", address))
			_ = conn.SetDeadline(time.Now().Add(time.Minute)) // it is open
			fmt.Fprintf(conn, "POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n\r\n%s", c.body)
			lines := bufio.NewScanner(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body)
			for lines.Scan() && strings.Contains(lines.Text(), `"created":true`) {
			}
			if !strings.Contains(lines.Text(), c.reason) {
				t.Errorf("got %q, %v; want %s", lines.Text(), lines.Err(), c.reason)
			}
			conn.Close()
			eventually(t, "all is given back", func() bool {
				return !slices.ContainsFunc(server.Usage(), func(u quota.Usage) bool { return u.Held > 0 })
			})
		})
	}
}

// jsonStream posts a stream of requests, and returns the lines of the answer.
func (f fixture) jsonStream(t *testing.T, browser *http.Client, path string, body io.Reader) *bufio.Scanner {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	if pipe, ok := body.(*io.PipeReader); ok {
		context.AfterFunc(ctx, func() { pipe.Close() })
	}
	response, err := browser.Do(must(http.NewRequestWithContext(ctx, "POST", "http://"+f.address+"/v3/"+path, body)))
	if err != nil {
		t.Fatal(err)
	}
	return bufio.NewScanner(response.Body)
}

func requireLine(t *testing.T, lines *bufio.Scanner, word string) {
	t.Helper()
	if !lines.Scan() || !strings.Contains(lines.Text(), word) {
		t.Fatalf("got %.200q, %v; want %s", lines.Text(), lines.Err(), word)
	}
}

func TestTheGatewayDropsNoRequestOfAStream(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{MaxRequestBytes: 1})
	must(f.leases().LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 600}))
	padding := strings.Repeat(" ", 20<<10) // together they are longer than one request may be
	for _, browser := range []*http.Client{http.DefaultClient, overHTTP2(t)} {
		for path, c := range map[string]struct{ request, answer string }{"watch": {watchOfA, "created"}, "lease/keepalive": {`{"ID":1}`, "TTL"}} {
			body, more := io.Pipe()
			go io.WriteString(more, c.request)
			lines := f.jsonStream(t, browser, path, body)
			for range 60 {
				requireLine(t, lines, c.answer)
				must(io.WriteString(more, padding+c.request))
			}
		}
	}
}

// They share one connection of HTTP/2, which brings 32 KiB a second throughout.
func TestJSONRequestsThatTakeTurnsOnASlowLinkHaveNotStalled(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	f, browser := serve(t), overHTTP2(t)
	f.watchJSON(t.Context(), browser, "", http.Header{}) // opens the connection
	var calls sync.WaitGroup
	var bodies []*io.PipeWriter
	for range 24 {
		r, w := io.Pipe()
		bodies = append(bodies, w)
		calls.Go(func() {
			response := must(browser.Post("http://"+f.address+"/v3/kv/put", "application/json", r))
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				t.Errorf("%d %s", response.StatusCode, text)
			}
		})
	}
	half := strings.Repeat("A", grpcserver.StallBytes)
	for _, part := range []string{`{"key":"YQ==","value":"` + half, half + `"}`} {
		for _, w := range bodies {
			_, _ = io.WriteString(w, part) // fails if the call has been answered
			if strings.HasSuffix(part, "}") {
				w.Close()
			}
			time.Sleep(grpcserver.StallTimeout / 20)
		}
	}
	calls.Wait()
}

// The limit used to set a header from the goroutine that reads, beside the handler. That ends a process.
func TestAStreamsRequestThatCannotBeReadEndsItWithTheReason(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{MaxRequestBytes: 1})
	for _, browser := range []*http.Client{http.DefaultClient, overHTTP2(t)} {
		for bad, reason := range map[string]string{`"` + strings.Repeat("a", 1100<<10): "too large", `{"create_request":1}`: "unexpected token", "}": "invalid character"} {
			body, more := io.Pipe()
			go io.WriteString(more, watchOfA)
			lines := f.jsonStream(t, browser, "watch", body)
			requireLine(t, lines, "created")
			go io.WriteString(more, bad)
			requireLine(t, lines, reason)
		}
	}
	eventually(t, "all is given back", func() bool { return f.inFlight() == 0 && f.server.Usage()[quota.Streams].Held == 0 })
}

func TestAStreamKeepsItsConnectionOnlyIfAllOfItWasRead(t *testing.T) {
	f := serve(t)
	for missing, closes := range []bool{false, true} {
		conn := must(net.Dial("tcp", f.address))
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute)) // it is open
		fmt.Fprintf(conn, "POST /v3/lease/keepalive HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n{}", 2+missing)
		if response := must(http.ReadResponse(bufio.NewReader(conn), nil)); response.Close != closes {
			t.Errorf("with %d bytes to come: %v", missing, response)
		}
	}
}

func TestEventsThatAreNotReadAsJSONShutNobodyElseOut(t *testing.T) {
	const limit = 8 << 20
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: limit}})
	browser := overHTTP2(t)
	browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	events := f.watchJSON(t.Context(), browser, "", http.Header{})
	must(f.node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, limit/2)})}))
	must(events.ReadByte())
	if err := get(t.Context(), dialFrom(t, 2, f.address), "b"); err != nil {
		t.Error("another address:", err)
	}
}

// The gateway makes its call once it has one whole request, whatever then becomes of the body.
func TestAJSONWriteThatWasMadeIsNotSaidToBeRefusedForWhatFollowedIt(t *testing.T) {
	node := apitest.NewNode(t)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		must(node.Submit(ctx, p))
		return store.Result{}, store.ErrUnknown
	}}, etcdapi.Options{MaxRequestBytes: 100})
	code, text := post(http.DefaultClient, "http://"+f.address+"/v3/kv/put", `{"key":"YQ=="}`+strings.Repeat(" ", 1100<<10))
	if node.History.Current().Get([]byte("a")) == nil || !strings.Contains(text, "request timed out") {
		t.Errorf("at revision %d the write got %d %s", node.History.Current().Revision(), code, text)
	}
}

// python3-etcd3gw's caller is told of nothing but an exception in requests, such as for a redirect that it cannot follow.
func TestAWatchOfPythonsRequestsIsRefusedSoThatItRaises(t *testing.T) {
	const python = "python-requests/2.28.1"
	once := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	watch := func(f fixture, agent, body string) *http.Response {
		request := must(http.NewRequestWithContext(t.Context(), "POST", "http://"+f.address+"/v3/watch", strings.NewReader(body)))
		request.Header.Set("User-Agent", agent)
		response := must(once.Do(request))
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	for limit, usual := range map[quota.Resource]int{quota.Watches: http.StatusOK, quota.Streams: http.StatusTooManyRequests} {
		var limits quota.Limits
		limits[limit] = 8
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: limits})
		response := watch(f, python, watchOfA)
		for range 8 {
			if response.StatusCode == http.StatusOK {
				response = watch(f, python, watchOfA)
			}
		}
		if to := response.Header.Get("Location"); response.StatusCode != http.StatusTemporaryRedirect || !strings.HasPrefix(to, "watch-refused:cairn-") {
			t.Fatalf("beyond the limit on %v: %s, to %q", limit, response.Status, to)
		}
		if body := must(io.ReadAll(response.Body)); !strings.Contains(string(body), "cairn: ") {
			t.Errorf("the body is %s", body)
		}
		if response := watch(f, "curl/8", watchOfA); response.StatusCode != usual {
			t.Errorf("another client got %s", response.Status)
		}
	}
	// These are etcd's.
	for body, want := range map[string]int{`{"create_request":{"key":"YQ==","start_revision":-1}}`: http.StatusOK, `{]`: http.StatusBadRequest} {
		if response := watch(serve(t), python, body); response.StatusCode != want {
			t.Errorf("%s got %s", body, response.Status)
		}
	}
}

// The fourth's charge passes its client's share of 30, as the last one's may.
func TestAJSONStreamThatHasBeenChargedForIsNotRefused(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Streams: 40}})
	for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
		request := must(http.NewRequestWithContext(t.Context(), "POST", "http://"+f.address+"/v3/watch", strings.NewReader(watchOfA)))
		if got := must(http.DefaultClient.Do(request)).StatusCode; got != want {
			t.Fatalf("watch %d got %d, want %d", i+1, got, want)
		}
	}
}

func TestAJSONStreamMayIdleBeforeItsFirstRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("takes longer than grpcserver.StallTimeout")
	}
	t.Parallel()
	f := serve(t)
	body, more := io.Pipe()
	defer more.Close()
	time.AfterFunc(grpcserver.StallTimeout+time.Second, func() { io.WriteString(more, watchOfA) })
	response := must(http.Post("http://"+f.address+"/v3/watch", "application/json", body))
	defer response.Body.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); !strings.Contains(line, `"created":true`) {
		t.Errorf("got %s, %v", line, err)
	}
}
