package status

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// serving returns the record of a node at whose address r is served.
func serving(t *testing.T, name string, r any) head.Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(r) }))
	t.Cleanup(server.Close)
	return head.Node{Member: head.Member{Name: name}, HTTPAddress: server.Listener.Addr().String()}
}

func TestOnlyTheNodeThatWasAskedIsBelieved(t *testing.T) {
	c := Survey(t.Context(), head.Head{Cluster: 1}, []head.Node{
		serving(t, "a", Report{Name: "a", Cluster: "1"}),
		serving(t, "b", Report{Name: "a", Cluster: "1"}),
		serving(t, "c", Report{Name: "c", Cluster: "2"}),
		serving(t, "d", "not a report"),
		{Member: head.Member{Name: "e"}},
	})
	if len(c.Nodes) != 5 {
		t.Fatalf("the nodes are %v", c.Nodes)
	}
	for _, n := range c.Nodes {
		if (n.Report != nil) != (n.Name == "a") {
			t.Errorf("%s has the report %+v", n.Name, n.Report)
		}
	}
}

func TestADeposedLeaderIsNotShownAsTheLeader(t *testing.T) {
	deposed := &Report{Name: "a", Role: Leader, Epoch: 1, Lags: map[string]entry.Index{"c": 9}}
	if c := Survey(t.Context(), head.Head{Epoch: 2}, nil, deposed); c.Leader != "" {
		t.Errorf("%s leads, though the head is of a later epoch", c.Leader)
	}
	c := Survey(t.Context(), head.Head{Epoch: 1}, nil, deposed, &Report{Name: "b", Role: Leader, Epoch: 2, Lags: map[string]entry.Index{"c": 3}})
	if c.Leader != "b" || *c.node("c").Lag != 3 {
		t.Errorf("%s leads, and c lags by %d", c.Leader, *c.node("c").Lag)
	}
}

func TestASilentNodeDoesNotHoldUpTheTable(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	}))
	defer silent.Close()
	a := head.Member{Name: "a"}
	h := head.Head{Holder: a, Lease: time.Second, Written: time.Now().Add(-time.Hour).UnixMilli()}
	c := Survey(ctx, h, []head.Node{{Member: a, HTTPAddress: silent.Listener.Addr().String()}})
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil || !strings.Contains(table.String(), "no answer") || !strings.Contains(table.String(), "lapsed") {
		t.Errorf("%v\n%s", err, &table)
	}
}

// In an outage of the bucket, an operator who takes a follower for dead may restart it, and so lose the quorum.
func TestANodeWhoseAddressIsUnknownIsNotShownAsSilent(t *testing.T) {
	h := head.Head{Voters: []head.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	c := Survey(t.Context(), h, []head.Node{serving(t, "c", "not a report")}, &Report{Name: "a", Role: Leader})
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"a leader", "b not asked", "c no answer", "could not be read from the bucket"} {
		if !strings.Contains(strings.Join(strings.Fields(table.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &table)
		}
	}
}

func TestTheTableExplainsAPortOnLoopbackAndLeavesOutAPastRecovery(t *testing.T) {
	c := Survey(t.Context(), head.Head{}, []head.Node{
		{Member: head.Member{Name: "a"}, PeerAddress: "a.internal:2380", HTTPAddress: "127.0.0.1:0"},
		{Member: head.Member{Name: "_recovery"}, Left: true},
		{Member: head.Member{Name: "_recovery"}}, // as one that was killed leaves it
	})
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil || !strings.Contains(table.String(), "--http-listen") || len(c.Nodes) != 1 {
		t.Errorf("%v\n%s", err, &table)
	}
}

func TestTheClusterShowsThatItsLeadersPutsFail(t *testing.T) {
	if c := Survey(t.Context(), head.Head{}, nil, &Report{Name: "a", Role: Leader, BucketFailing: true}); !c.BucketFailing {
		t.Errorf("the status is %+v", c)
	}
}

func tableOf(t *testing.T, h head.Head, reports ...*Report) string {
	var table strings.Builder
	c := Survey(t.Context(), h, nil, reports...)
	if err := c.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	return table.String()
}

func TestALeaseIsNotCalledLapsedWhileItsHolderHasTimeLeft(t *testing.T) {
	h := head.Head{Holder: head.Member{Name: "a"}, Lease: time.Second, Written: time.Now().Add(-time.Hour).UnixMilli()}
	for held, want := range map[bool]string{true: "held by a", false: "lapsed: a"} {
		if table := tableOf(t, h, &Report{Name: "a", Role: Leader, LeaseHeld: held}); !strings.Contains(table, want) {
			t.Errorf("no %q in\n%s", want, table)
		}
	}
}

func TestTheTableSaysWhereHistoryIsCompacted(t *testing.T) {
	const want = "from revision 1 for a restore, and from 500 for reads and watches"
	if table := tableOf(t, head.Head{}, &Report{Name: "a", Compacted: 400}, &Report{Name: "b", Compacted: 500}); !strings.Contains(table, want) {
		t.Errorf("no %q in\n%s", want, table)
	}
}
