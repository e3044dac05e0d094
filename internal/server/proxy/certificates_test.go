package proxy_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// serveWithCA serves a node that demands certificates, and returns its files and address.
func serveWithCA(t *testing.T, ca *certstest.CA) (certs.Options, string) {
	own, node := ca.Issue("server"), apitest.NewNode(t)
	files := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: ca.CertFile, ClientCRLFile: ca.Revoke()}
	config, err := certs.ServerConfig(files, quiet)
	must(t, err)
	_, address := node.Serve(t, node, etcdapi.Options{TLS: config})
	return files, address
}

func TestARevocationClosesOnlyThatClientsOpenConnections(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(30*time.Second, cancel).Stop() // at a deadline, the server would end the stream too
	ca := certstest.NewCA(t)
	files, node := serveWithCA(t, ca)
	relay := start(t, proxy.Config{Endpoints: []string{node}, ClientTLS: files, NodeTLS: proxy.NodeTLS{CAFile: ca.CertFile, CertFile: files.CertFile, KeyFile: files.KeyFile}})
	for _, address := range []string{node, relay} {
		create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}
		watch := func(shown certstest.Cert) pb.Watch_WatchClient {
			stream, err := pb.NewWatchClient(dial(t, clientv3.Config{TLS: ca.Client(shown)}, address).ActiveConnection()).Watch(ctx)
			must(t, err)
			must(t, stream.Send(create))
			_, err = stream.Recv()
			must(t, err)
			return stream
		}
		alice := ca.Issue("alice")
		revoked, bystander := watch(alice), watch(ca.Issue("bob"))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/v3/watch", strings.NewReader(`{"create_request": {"key": "a2V5"}}`))
		must(t, err)
		overJSON, err := (&http.Transport{TLSClientConfig: ca.Client(alice)}).RoundTrip(request)
		must(t, err)
		defer overJSON.Body.Close()

		must(t, os.Rename(ca.Revoke(alice), files.ClientCRLFile))
		_, err = revoked.Recv()
		if _, jsonErr := io.ReadAll(overJSON.Body); err == nil || jsonErr == nil || ctx.Err() != nil {
			t.Fatalf("the revoked client's watches went on: %v, %v", err, jsonErr)
		}
		must(t, bystander.Send(create))
		_, err = bystander.Recv()
		must(t, err)
	}
}

func TestRemovingACAClosesItsClientsConnections(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(30*time.Second, cancel).Stop() // at a deadline, the server would end the stream too
	ca := certstest.NewCA(t)
	files, address := serveWithCA(t, ca)
	stream, err := pb.NewWatchClient(dial(t, clientv3.Config{TLS: ca.Client(ca.Issue("alice"))}, address).ActiveConnection()).Watch(ctx)
	must(t, err)
	must(t, os.Rename(certstest.NewCA(t).Intermediate("next").CertFile, files.TrustedCAFile))
	if _, err := stream.Recv(); err == nil || ctx.Err() != nil {
		t.Errorf("the stream went on: %v", err)
	}
}

func TestABadListHoldsUpNoRemovalOfACA(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(30*time.Second, cancel).Stop() // at a deadline, the server would end the stream too
	ca := certstest.NewCA(t)
	files, address := serveWithCA(t, ca)
	stream, err := pb.NewWatchClient(dial(t, clientv3.Config{TLS: ca.Client(ca.Issue("alice"))}, address).ActiveConnection()).Watch(ctx)
	must(t, err)
	watch := func() {
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
		must(t, errorOf(stream.Recv()))
	}
	watch()
	must(t, os.WriteFile(files.ClientCRLFile, []byte("half a list"), 0o600))
	time.Sleep(3 * time.Second) // in which that alone must close nothing
	watch()
	must(t, os.Rename(certstest.NewCA(t).CertFile, files.TrustedCAFile))
	if _, err := stream.Recv(); err == nil || ctx.Err() != nil {
		t.Errorf("the stream went on: %v", err)
	}
}

func TestAProxyTakesUpNewFilesForTheNodes(t *testing.T) {
	t.Parallel()
	old, ca := certstest.NewCA(t), certstest.NewCA(t)
	_, node := serveWithCA(t, ca)
	own, renewed := old.Issue("proxy"), ca.Issue("proxy")
	address := start(t, proxy.Config{Endpoints: []string{node}, NodeTLS: proxy.NodeTLS{CAFile: old.CertFile, CertFile: own.CertFile, KeyFile: own.KeyFile}})
	for path, from := range map[string]string{old.CertFile: ca.CertFile, own.CertFile: renewed.CertFile, own.KeyFile: renewed.KeyFile} {
		text, err := os.ReadFile(from)
		must(t, err)
		must(t, os.WriteFile(path, text, 0o600))
	}
	_, err := dial(t, clientv3.Config{}, address).Put(t.Context(), "key", "")
	must(t, err)
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Minute, cancel).Stop() // at a deadline, the server would end the stream too
	ca := certstest.NewCA(t)
	_, address := serveWithCA(t, ca)
	var stream pb.Watch_WatchClient
	var shown certstest.Cert
	for life := 2 * time.Second; stream == nil && ctx.Err() == nil; life *= 2 { // a busy machine may not connect in time
		shown = ca.IssueUntil(time.Now().Add(life))
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(ca.Client(shown))))
		must(t, err)
		defer conn.Close()
		if opened, err := pb.NewWatchClient(conn).Watch(ctx); err == nil && errorOf(askFor(opened)) == nil {
			stream = opened
		}
	}
	must(t, ctx.Err())
	if _, err := stream.Recv(); err == nil || ctx.Err() != nil || time.Now().Before(shown.Leaf.NotAfter) {
		t.Errorf("the certificate lasts until %v, and the stream ended with %v", shown.Leaf.NotAfter, err)
	}
}
