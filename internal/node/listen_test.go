package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStartingNodeWaitsForAPortThatIsHeldForSomeSeconds(t *testing.T) {
	held, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(5*time.Second, func() { held.Close() })
		listener, err := listen("--client-listen", held.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	})
}
