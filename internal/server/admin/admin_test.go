package admin

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

func TestIdleConnectionsNeitherPileUpNorKeepAProbeOut(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer Start(l, Config{}).Close()
	idle := make([]net.Conn, connectionsMax)
	for i := range idle {
		if idle[i], err = net.Dial("tcp", l.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer idle[i].Close()
	}
	response, err := http.Get("http://" + l.Addr().String() + "/livez")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	_ = idle[0].SetReadDeadline(time.Now().Add(requestTimeout / 2))
	if _, err := idle[0].Read(make([]byte, 1)); err != io.EOF {
		t.Error("the oldest connection is still open:", err)
	}
}

func TestANodeServesThroughATakeoverButNotBeforeItHasAState(t *testing.T) {
	var (
		s        Server
		state    *store.State
		stranded bool
	)
	expect := func(want int, when string) {
		t.Helper()
		answer := httptest.NewRecorder()
		s.serveServing(answer, nil)
		if answer.Code != want {
			t.Errorf("%s, /serving gives %d, want %d", when, answer.Code, want)
		}
	}
	expect(http.StatusServiceUnavailable, "before the start")
	s.Show(&Sources{
		Status:   func() protocol.Status { return protocol.Status{WaitingFor: "a takeover"} },
		State:    func() *store.State { return state },
		Limits:   func() Limits { return Limits{} },
		Stranded: func() bool { return stranded },
	})
	expect(http.StatusServiceUnavailable, "during a restore")
	state = store.Empty()
	expect(http.StatusOK, "during a takeover")
	stranded = true
	expect(http.StatusServiceUnavailable, "once stranded")
}

func TestLongHeadersAreRefused(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewHTTPServer(http.NotFoundHandler())
	server.Start()
	defer server.Close()
	response, err := http.Get(server.URL + "/" + strings.Repeat("a", 2*headerBytesMax))
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Error(response.Status)
	}
}

func TestANodeIsNotReadyWhileItLacksAValue(t *testing.T) {
	for values, ready := range map[history.ValueStats]bool{
		{Warm: true}:                true,
		{}:                          false,
		{Warm: true, Lacking: true}: false,
		{Warm: true, Lacking: true, Unreadable: 1}: false,
	} {
		v := nodeState{started: true, values: values}
		v.Leader = "a"
		if v.Ready = true; (v.notReady() == "") != ready {
			t.Errorf("with %+v it says %q", values, v.notReady())
		}
	}
}
