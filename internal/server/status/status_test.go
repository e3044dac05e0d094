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

func TestTheTableSaysHowMuchOfTheOutageLeaseIsLeft(t *testing.T) {
	h := head.Head{Holder: head.Member{Name: "a"}, Lease: time.Second}
	c := Survey(t.Context(), h, nil, &Report{Name: "a", Role: Leader, OutageLeaseLeftSeconds: 90.5})
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil || !strings.Contains(table.String(), "1m30s of the outage lease left") {
		t.Errorf("%v\n%s", err, &table)
	}
}

func TestTheTableSaysWhetherAZoneHoldsAQuorum(t *testing.T) {
	// Each string has the zones of three voters and of a learner. A space stands for none.
	for zones, want := range map[string]string{"xyzx": "none holds a quorum", "xyyx": "y holds a quorum", "x  x": "some voters have no --zone", "   x": ""} {
		h := head.Head{Settings: head.Settings{Replicas: 3}}
		var records []head.Node
		for i, zone := range zones {
			process := head.Member{Name: string(rune('a' + i))}
			records = append(records, head.Node{Member: process, Zone: strings.TrimSpace(string(zone))})
			h.Voters = append(h.Voters, process)
		}
		h.Voters = h.Voters[:3]
		c := Survey(t.Context(), h, records)
		var table strings.Builder
		err := c.WriteTable(&table)
		if _, line, _ := strings.Cut(table.String(), "\nzones"); err != nil || !strings.Contains(line, want) || want == "" && line != "" {
			t.Errorf("zones %q: %v\n%s", zones, err, &table)
		}
	}
}

func TestTheTableShowsASettingOnWhichTheRunningNodesDisagree(t *testing.T) {
	asking := func(name string, replicas int) head.Node {
		return head.Node{Member: head.Member{Name: name}, Settings: head.Settings{Replicas: replicas}}
	}
	h := head.Head{Settings: head.Settings{Replicas: 3}}
	records := []head.Node{asking("a", 5), asking("b", 5), asking("c", 3), asking("dead", 1)}
	leader := &Report{Name: "a", Role: Leader, Lags: map[string]entry.Index{"b": 0, "c": 0}}
	c := Survey(t.Context(), h, records, leader)
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil || len(c.Pending) != 1 || !strings.Contains(table.String(), "--replicas is 3 until the nodes agree: 3 on c, 5 on a b\n") {
		t.Errorf("%v\n%s", err, &table)
	}
	if c := Survey(t.Context(), h, records[2:], &Report{Name: "c"}); len(c.Pending) != 0 {
		t.Errorf("a node that is not running counts: %v", c.Pending)
	}
}

func TestTheTableExplainsAPortOnLoopbackAndLeavesOutAPastRecovery(t *testing.T) {
	c := Survey(t.Context(), head.Head{}, []head.Node{
		{Member: head.Member{Name: "a"}, PeerAddress: "a.internal:2380", HTTPAddress: "127.0.0.1:0"},
		{Member: head.Member{Name: "_recovery"}, Left: true},
	})
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil || !strings.Contains(table.String(), "--http-listen") || len(c.Nodes) != 1 {
		t.Errorf("%v\n%s", err, &table)
	}
}
