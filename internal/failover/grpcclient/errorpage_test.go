package grpcclient

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Neither code says that a write was refused: the balancer may have passed it on before it gave up.
func TestABalancersErrorPageFailsOnlyItsOwnCall(t *testing.T) {
	balancer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		code, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(code)
		_, _ = io.WriteString(w, "<html>an error page</html>")
	}))
	balancer.Config.Protocols = new(http.Protocols)
	balancer.Config.Protocols.SetUnencryptedHTTP2(true)
	balancer.Start()
	t.Cleanup(balancer.Close)
	socket, err := net.Dial("tcp", balancer.Listener.Addr().String())
	must(t, err)
	c := serve(t, socket)
	for page, want := range map[string]codes.Code{"404": codes.Internal, "429": codes.Unavailable, "502": codes.Unavailable, "503": codes.Unavailable} {
		err := c.Invoke(t.Context(), "/"+page, wrapperspb.Bytes(nil), new(wrapperspb.BytesValue))
		if status.Code(err) != want || !strings.Contains(err.Error(), "HTTP status "+page) {
			t.Errorf("a page of %s gave %v", page, err)
		}
	}
}
