package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// In base64, "keyq" is the name of a queue that alice may use, and "keyq/1" is the place of lease 1.
const (
	lockByOne  = `{"name": "a2V5cQ==", "lease": 1}`
	placeOfOne = `{"key": "a2V5cS8x"}`
)

// A jsonCaller is alice, with nothing but HTTP/1.
type jsonCaller struct {
	t              *testing.T
	node           *apitest.Node
	address, token string
}

func overJSON(t *testing.T, test func(jsonCaller)) {
	t.Parallel()
	for _, route := range []string{"node", "proxy"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			node := populated(t)
			_, address := node.Serve(t, node, etcdapi.Options{})
			if route == "proxy" {
				address = start(t, proxy.Config{Endpoints: []string{address}})
			}
			signedIn, err := pb.NewAuthClient(connect(t, address)).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "alice", Password: "alice"})
			must(t, err)
			test(jsonCaller{t, node, address, signedIn.Token})
		})
	}
}

func nthID(n int) string { return fmt.Sprintf("%032x-1", n) }

// freshID has the present revision.
func (c jsonCaller) freshID(n int) string {
	return fmt.Sprintf("%032x-%d", n, c.node.History.Current().Revision())
}

// send returns the status and the body, or the error.
func (c jsonCaller) send(ctx context.Context, path, id, body string) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+"/v3/"+path, strings.NewReader(body))
	request.Header.Set("Authorization", c.token)
	if id != "" {
		request.Header.Set("Cairn-Request-Id", id)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.Status + " " + string(answer)
}

func (c jsonCaller) require(path, id, body, want string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	if got := c.send(ctx, path, id, body); !strings.Contains(got, want) {
		c.t.Fatalf("%s %s: got %s, want %s", path, body, got, want)
	}
}

// changingNothing is require for a call that must leave the keys as they are.
func (c jsonCaller) changingNothing(path, id, body, want string) {
	c.t.Helper()
	before := c.node.History.Current().Revision()
	if c.require(path, id, body, want); c.node.History.Current().Revision() != before {
		c.t.Fatalf("%s %s changed a key", path, body)
	}
}

func TestAJSONLockThatWasHeldUpTakesNoSecondPlaceUnderItsID(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		c.require("lock/lock", nthID(1), lockByOne, "200 OK")
		c.changingNothing("lock/lock", nthID(1), lockByOne, "200 OK")
		c.require("lock/unlock", nthID(2), placeOfOne, "200 OK")
		c.changingNothing("lock/lock", nthID(1), lockByOne, "session is expired")
		c.require("cairn/resolve", "", `{"id": "`+nthID(1)+`"}`, `{"revision":"3"}`)

		c.changingNothing("lock/lock", nthID(4), lockByOne, "use an id with a newer revision")
		c.require("lock/lock", c.freshID(3), lockByOne, "200 OK")
		c.changingNothing("lock/lock", nthID(1), lockByOne, "session is expired")
		c.changingNothing("lock/unlock", nthID(2), placeOfOne, "200 OK")
	})
}

func TestAJSONCampaignThatWasHeldUpChangesNoValueUnderItsID(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		const first, second = `{"name": "a2V5cQ==", "lease": 1, "value": "MQ=="}`, `{"name": "a2V5cQ==", "lease": 1, "value": "Mg=="}`
		c.require("election/campaign", nthID(1), first, "200 OK")
		c.require("election/campaign", c.freshID(2), second, "200 OK")
		c.changingNothing("election/campaign", nthID(3), first, "use an id with a newer revision")
		c.changingNothing("election/campaign", nthID(1), first, "200 OK")
		c.require("election/leader", "", first, "Mg==")
	})
}

func TestAJSONLockThatWasCalledOffTakesNoPlace(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		c.require("cairn/resolve", "", `{"id": "`+nthID(1)+`"}`, `{"revision":"0"}`)
		c.changingNothing("lock/lock", nthID(1), lockByOne, "refused, not applied")
	})
}

func TestTheCopiesOfAJSONLockWithoutALeaseShareOne(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		c.require("lock/lock", nthID(1)+"@alice", `{"name": "a2V5cQ=="}`, "200 OK")
		c.changingNothing("lock/lock", nthID(1)+"@alice", `{"name": "a2V5cQ=="}`, "200 OK")
	})
}

// Were it withdrawn, a copy that has been told that it holds the lock could lose it to the next waiter.
func TestALockUnderAnIDKeepsItsPlaceWhenACopyGivesUp(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		c.require("lease/grant", "", `{"ID": 2, "TTL": 600}`, "200 OK")
		c.require("lock/lock", "", `{"name": "a2V5cQ==", "lease": 2}`, "200 OK")
		ctx, giveUp := context.WithCancel(c.t.Context())
		go func() {
			defer giveUp()
			for c.node.History.Current().Get([]byte("keyq/1")) == nil && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}()
		if got := c.send(ctx, "lock/lock", nthID(1), lockByOne); !strings.Contains(got, "canceled") {
			c.t.Fatal("while another held the lock:", got)
		}
		time.Sleep(300 * time.Millisecond) // for a withdrawal that must not come
		c.require("lease/revoke", "", `{"ID": 2}`, "200 OK")
		c.changingNothing("lock/lock", nthID(1), lockByOne, "200 OK")
	})
}

func TestAMalformedIDIsRefusedOverJSON(t *testing.T) {
	overJSON(t, func(c jsonCaller) {
		const advice = "is not 32 hexadecimal digits"
		c.changingNothing("lock/lock", "17", lockByOne, advice)
		c.changingNothing("lock/lock", "17", `{"name": "a2V5cQ=="}`, advice)
		c.changingNothing("kv/put", "17", placeOfOne, advice)
		for body, want := range map[string]string{`{}`: advice, `{"id": 17}`: advice, `[]`: "400 Bad", ``: "400 Bad"} {
			c.require("cairn/resolve", "", body, want)
		}
	})
}

// Its caller may have given up, and have won and resigned under another id by way of another proxy.
func TestAProxyRepeatsNoLockUnderAnIDForACallerThatItCannotHear(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	_, err := node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 60}})
	must(t, err)
	ctx, giveUp := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), requestid.IDKey, nthID(1)))
	defer giveUp()
	var line atomic.Pointer[apitest.Line]
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(call context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn && !line.Load().Muted.Swap(true) {
			giveUp()
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(call, p)
	}}, etcdapi.Options{})
	line.Store(apitest.Dial(t, start(t, proxy.Config{Endpoints: []string{address}})))
	_, _ = v3lockpb.NewLockClient(line.Load()).Lock(ctx, &v3lockpb.LockRequest{Name: key, Lease: 1})
	<-line.Load().Heard
	if node.History.Current().Keys() != 0 {
		t.Error("the key was put")
	}
}
