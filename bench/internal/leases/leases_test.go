package leases

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// The server's clock jumps past the TTL, which the machines' does not.
func TestAKeyThatGoesTooSoonEndsTheRun(t *testing.T) {
	for lapsing, want := range []string{"though its lease was being renewed", "with a TTL of"} {
		node := apitest.NewNode(t)
		_, address := node.Serve(t, node, etcdapi.Options{})
		conn, err := load.Dial(address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		f := Fleet{Conns: []grpc.ClientConnInterface{conn}, Machines: 1, Lapsing: lapsing, TTL: 100_000 * time.Hour}
		if err := f.Run(t.Context(), func() { node.Pass(2 * f.TTL) }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %d lapsing: %v", lapsing, err)
		}
	}
}
