package etcdapi_test

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func init() { flag.Var(&apitest.GRPCServer, "grpc-server", "server to test: cairn or grpc-go") }

// needsNativeServer skips a test of something that docs/operate/overload.md says grpc-go lacks.
func needsNativeServer(t *testing.T, what string) {
	if apitest.GRPCServer == grpcserver.GRPCGo {
		t.Skip("grpc-go does not", what)
	}
}

// This test runs all the others again, in a second process. The slowest of them spend their time
// waiting for timeouts, so the two runs overlap. To run one test against grpc-go by hand, use
// go test -run NAME -grpc-server=grpc-go.
func TestEveryTestAlsoPassesWithGRPCGo(t *testing.T) {
	if apitest.GRPCServer == grpcserver.GRPCGo {
		t.Skip("this is the second run")
	}
	var output bytes.Buffer
	child := exec.CommandContext(t.Context(), os.Args[0], "-grpc-server=grpc-go", "-test.v", "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	child.Stdout, child.Stderr = &output, &output
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Parallel()
	if err := child.Wait(); err != nil || !bytes.Contains(output.Bytes(), []byte("--- PASS")) {
		t.Errorf("%v\n%s", err, &output)
	}
}
