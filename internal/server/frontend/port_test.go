package frontend_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"github.com/cairn-kv/cairn/internal/server/frontend"
)

func TestAClientThatIsTurnedAwayIsToldWhyOverTLS(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	defer issuer.Close()
	open := func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	secure := &tls.Config{Certificates: issuer.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	port, err := frontend.Listen("127.0.0.1:0", open, secure, func() (bool, string) { return false, "AccessDenied" })
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()

	response, err := issuer.Client().Get("https://" + port.Addr().String() + "/health")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), "AccessDenied") {
		t.Errorf("HTTP gave %s: %s", response.Status, body)
	}

	trust := credentials.NewTLS(issuer.Client().Transport.(*http.Transport).TLSClientConfig)
	conn, err := grpc.NewClient(port.Addr().String(), grpc.WithTransportCredentials(trust))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})
	if err == nil || !strings.Contains(err.Error(), "AccessDenied") || conn.GetState() == connectivity.Ready {
		t.Errorf("gRPC is %v, and gave %v", conn.GetState(), err)
	}
}
