package admin

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"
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
