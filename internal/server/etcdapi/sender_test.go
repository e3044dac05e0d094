package etcdapi_test

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestAWriteUnderAnIDThatNamesAnotherUserIsRefused(t *testing.T) {
	f := serveUsers(t)
	id := requestid.WithSender(requestid.FormatID(requestID(1)), "alice")
	for _, repeat := range []string{requestid.Sole, "true"} {
		ctx := metadata.AppendToOutgoingContext(f.as("bob"), requestid.IDKey, id, requestid.RepeatKey, repeat)
		if err := failure(f.kv().Put(ctx, putOf("bob/a"))); !errors.Is(err, requestid.ErrOtherSender) {
			t.Errorf("repeat %s: %v", repeat, err)
		}
	}
	must(f.kv().Put(metadata.AppendToOutgoingContext(f.as("alice"), requestid.IDKey, id), putOf("alice/a")))
}

// unseenToken reaches a call without passing package client.
type unseenToken string

func (t unseenToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{rpctypes.TokenFieldNameGRPC: string(t)}, nil
}

func (unseenToken) RequireTransportSecurity() bool { return false }

// serveAlice returns a way to make clients that have alice's certificate.
func serveAlice(t *testing.T, backend apitest.Faulty) func(edit func(*clientv3.Config)) *client.Client {
	ca := certstest.NewCA(t)
	administer(backend.Node, enable)
	o := secure(ca)
	o.ClientCertAuth = true
	_, address := backend.Serve(t, backend, o)
	return func(edit func(*clientv3.Config)) *client.Client {
		config := clientv3.Config{Endpoints: []string{address}, TLS: ca.Client(ca.Issue("alice")), Logger: zap.NewNop()}
		edit(&config)
		c := must(client.New(config))
		t.Cleanup(func() { c.Close() })
		return c
	}
}

func TestTheUserOfACertificateIsNotToldNeverOfAWriteThatHadAnothersToken(t *testing.T) {
	node, giveUp, onItsWay := populated(t), make(chan context.CancelFunc, 1), make(chan store.Proposal, 1)
	connect := serveAlice(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn && len(giveUp) > 0 {
			onItsWay <- p
			(<-giveUp)()
			<-ctx.Done()
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(ctx, p)
	}})
	alice := connect(func(*clientv3.Config) {})
	token := must(alice.Authenticate(t.Context(), "bob", "bob")).Token
	inMetadata := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
	unseen := connect(func(c *clientv3.Config) {
		c.DialOptions = []grpc.DialOption{grpc.WithPerRPCCredentials(unseenToken(token))}
	})
	for c, ctx := range map[*client.Client]context.Context{alice: inMetadata, unseen: t.Context()} {
		must(c.Put(ctx, "bob/a", ""))
		locks := v3lockpb.NewLockClient(c.ActiveConnection())
		must(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: must(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("bob/lock")})).Key}))

		id := must(c.NewID(ctx))
		if failure(alice.Resolve(t.Context(), id)) == nil && failure(c.Put(client.WithID(ctx, id), "bob/a", "")) == nil {
			t.Errorf("alice was told never of %s, and then it was applied", id)
		}
		ctx, cancel := context.WithCancel(ctx)
		giveUp <- cancel
		unknown, _ := errors.AsType[*client.UnknownError](failure(c.Put(ctx, "bob/a", "")))
		if unknown == nil {
			t.Fatal("the outcome of a write that is on its way is not unknown")
		}
		never := failure(alice.Resolve(t.Context(), unknown.ID)) == nil
		// She calls it off only if package client could not see whose it is.
		if applied := must(node.Submit(t.Context(), <-onItsWay)).Wrote; never == applied || never != (c == unseen) {
			t.Errorf("alice was told never of bob's %s: %v, and then it was applied: %v", unknown.ID, never, applied)
		}
	}
	must(alice.Put(client.WithID(inMetadata, must(alice.NewID(inMetadata))), "bob/a", ""))
}

func TestAClientAsksForItsCertificateOnlyInAHandshake(t *testing.T) {
	c := serveAlice(t, apitest.Faulty{Node: populated(t)})(func(c *clientv3.Config) {
		own := c.TLS.Certificates[0]
		c.TLS.Certificates = nil
		c.TLS.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if request.Context() == nil {
				t.Error("it was asked without a context")
			}
			return &own, nil
		}
	})
	if id := must(c.NewID(t.Context())); !strings.HasSuffix(string(id), "@alice") {
		t.Error("the id is", id)
	}
}
