package wire

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestADeadNodeIsDialledOnlyOnceInEachPause(t *testing.T) {
	c := &Client{Address: "127.0.0.1:0"}
	defer c.Close()
	began := time.Now()
	if _, err := c.connect(t.Context(), time.Time{}); status.Code(err) != codes.Unavailable {
		t.Fatalf("a dial that must fail returned %v", err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c.Address = listener.Addr().String()
	for range time.Tick(time.Millisecond) {
		if _, err := c.connect(t.Context(), time.Time{}); err == nil {
			break
		}
	}
	if took := time.Since(began); took < redialPause {
		t.Errorf("it dialled again after %v", took)
	}
}
