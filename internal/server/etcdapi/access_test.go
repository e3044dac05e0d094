package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

var (
	enable      = auth.Change{Op: auth.Enable, Secret: []byte("secret")}
	revokeAlice = auth.Change{Op: auth.RevokeRole, User: "alice", Role: "alice"}
)

// administer makes changes behind the API's back.
func administer(node *apitest.Node, changes ...auth.Change) {
	for _, c := range changes {
		p := store.Proposal{Command: store.Command{Kind: store.KindAuth, Auth: &c}, Caller: auth.Node}
		if v := must(node.Submit(context.Background(), p)); v.Err() != nil {
			panic(v.Err())
		}
	}
}

// populated returns a node with root, alice and bob, whose passwords are their
// names. The last two may use the keys under their names. Authentication is off.
func populated(t testing.TB) *apitest.Node {
	node := apitest.NewNode(t)
	for _, name := range []string{auth.Root, "alice", "bob"} {
		own := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(name + "/"), RangeEnd: []byte(name + "0")}
		administer(node,
			auth.Change{Op: auth.AddUser, User: name, Secret: must(bcrypt.GenerateFromPassword([]byte(name), bcrypt.MinCost))},
			auth.Change{Op: auth.AddRole, Role: name},
			auth.Change{Op: auth.GrantPermission, Role: name, Permission: own},
			auth.Change{Op: auth.GrantRole, User: name, Role: name})
	}
	return node
}

func serveUsers(t testing.TB) fixture {
	node := populated(t)
	administer(node, enable)
	return serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
}

func (f fixture) token(name string) string {
	return must(f.Authenticate(f.Ctx(), name, name)).Token
}

func (f fixture) as(name string) context.Context {
	return metadata.AppendToOutgoingContext(f.Ctx(), rpctypes.TokenFieldNameGRPC, f.token(name))
}

func (f fixture) signedIn(t *testing.T, name string) *clientv3.Client {
	c := must(clientv3.New(clientv3.Config{Endpoints: []string{f.address}, Username: name, Password: name, Logger: zap.NewNop()}))
	t.Cleanup(func() { c.Close() })
	return c
}

func putOf(key string) *pb.PutRequest { return &pb.PutRequest{Key: []byte(key)} }

func TestEveryMethodTurnsAStrangerAway(t *testing.T) {
	f := serveUsers(t)
	conn := dialFrom(t, 1, f.address)
	won := &v3electionpb.LeaderKey{Key: []byte("a")}
	requests := map[string]any{
		"Range": &pb.RangeRequest{Key: []byte("a")}, "RangeStream": &pb.RangeRequest{Key: []byte("a")},
		"Put": putOf("a"), "DeleteRange": &pb.DeleteRangeRequest{Key: []byte("a")}, "Txn": store.Put(putOf("a")).Txn,
		"UserGet": &pb.AuthUserGetRequest{Name: "alice"},
		"Unlock":  &v3lockpb.UnlockRequest{Key: []byte("a")}, "Proclaim": &v3electionpb.ProclaimRequest{Leader: won}, "Resign": &v3electionpb.ResignRequest{Leader: won},
	}
	paths := []string{requestid.ResolvePath}
	for _, service := range []grpc.ServiceDesc{pb.KV_ServiceDesc, pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc,
		v3lockpb.Lock_ServiceDesc, v3electionpb.Election_ServiceDesc} {
		for _, m := range service.Methods {
			paths = append(paths, "/"+service.ServiceName+"/"+m.MethodName)
		}
		for _, m := range service.Streams {
			paths = append(paths, "/"+service.ServiceName+"/"+m.StreamName)
		}
	}
	forged := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "x"+f.token("root"))
	for _, path := range paths {
		name := path[strings.LastIndex(path, "/")+1:]
		if name == "Authenticate" || name == "AuthStatus" {
			continue
		}
		request := requests[name]
		if request == nil {
			request = new(emptypb.Empty)
		}
		for ctx, want := range map[context.Context]error{t.Context(): rpctypes.ErrGRPCUserEmpty, forged: rpctypes.ErrGRPCInvalidAuthToken} {
			if err := conn.Invoke(ctx, path, request, new(emptypb.Empty)); !errors.Is(err, want) {
				t.Errorf("%s: %v, want %v", path, err, want)
			}
		}
	}
	if _, r, _ := openWatch(t.Context(), f.ActiveConnection(), "a"); r.CancelReason != rpctypes.ErrGRPCUserEmpty.Error() {
		t.Error("Watch:", r)
	}
	snapshot := must(pb.NewMaintenanceClient(f.ActiveConnection()).Snapshot(f.as("alice"), &pb.SnapshotRequest{}))
	if err := failure(snapshot.Recv()); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Error("Snapshot without root:", err)
	}
}

func TestNoUserOrRoleGetsANameThatASnapshotCannotHold(t *testing.T) {
	f := serveKeys(t, 0, 0, 64<<20)
	for bytes, want := range map[int]error{32768: nil, 32769: rpctypes.ErrRequestTooLarge} {
		name := strings.Repeat("n", bytes)
		user := failure(f.UserAddWithOptions(t.Context(), name, "", &clientv3.UserAddOptions{NoPassword: true}))
		if role := failure(f.RoleAdd(t.Context(), name)); !errors.Is(user, want) || !errors.Is(role, want) {
			t.Errorf("with %d bytes: %v, %v", bytes, user, role)
		}
	}
	snapshot := must(f.Snapshot(t.Context()))
	defer snapshot.Close()
	must(io.ReadAll(snapshot))
}

func TestTheGatewayTakesATokenAndGRPCACertificateToo(t *testing.T) {
	ca, node := certstest.NewCA(t), populated(t)
	administer(node, enable)
	alice := ca.Client(ca.Issue("alice"))
	for _, counts := range []bool{true, false} {
		o := secure(ca)
		o.ClientCertAuth = counts
		_, address := node.Serve(t, node, o)
		conn := dialFrom(t, 1, address, grpc.WithTransportCredentials(credentials.NewTLS(alice)))
		if own, other := get(t.Context(), conn, "alice/a"), get(t.Context(), conn, "bob/a"); (own == nil) != counts || other == nil {
			t.Errorf("certificates count: %v; her own key: %v; another's: %v", counts, own, other)
		}
		token := must(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "bob", Password: "bob"})).Token
		browser := &http.Client{Transport: &http.Transport{TLSClientConfig: alice}}
		for _, c := range []struct {
			key    string // alice/a or bob/a
			header []string
			want   int
		}{
			{"YWxpY2UvYQ==", nil, http.StatusBadRequest},
			{"YWxpY2UvYQ==", []string{"Authorization", token}, http.StatusForbidden},
			{"Ym9iL2E=", []string{"Authorization", token}, http.StatusOK},
			{"Ym9iL2E=", []string{"Authorization", "Bearer " + token}, http.StatusOK},
		} {
			if code, text := post(browser, "https://"+address+"/v3/kv/put", fmt.Sprintf(`{"key":%q}`, c.key), c.header...); code != c.want {
				t.Errorf("%v: %d %s", c, code, text)
			}
		}
	}
}

func TestARememberedPasswordLetsNoOtherThrough(t *testing.T) {
	f := serveUsers(t)
	root := f.as("root")
	f.token("alice")
	wrong := failure(f.Authenticate(t.Context(), "alice", "bob"))
	must(f.UserChangePassword(root, "alice", "new"))
	if old := failure(f.Authenticate(t.Context(), "alice", "alice")); !errors.Is(wrong, rpctypes.ErrAuthFailed) || !errors.Is(old, rpctypes.ErrAuthFailed) {
		t.Errorf("a wrong password: %v; the old one: %v", wrong, old)
	}
	must(f.Authenticate(t.Context(), "alice", "new"))
}

func (f fixture) resolveAs(ctx context.Context, id store.RequestID) (int64, error) {
	return f.resolveText(ctx, requestid.FormatID(id))
}

// askAsStranger requires the refusal that a user gets for an id that names alice.
func (f fixture) askAsStranger(t *testing.T, ctx context.Context, id store.RequestID) {
	t.Helper()
	if revision, err := f.resolveText(ctx, requestid.FormatID(id)+"@alice"); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("a stranger is told %d, %v", revision, err)
	}
}

// An operator finds an id in a program's log, and asks about it while a copy is still on its way.
func TestWhatRootIsToldWasNeverAppliedNeverIs(t *testing.T) {
	f, id := serveUsers(t), store.RequestID{Nonce: [16]byte{1}, Since: 1}
	never := must(f.resolveAs(f.as("root"), id))
	if err := failure(f.kv().Put(requestid.Attach(f.as("alice"), id, false), putOf("alice/a"))); never != 0 || !requestid.IsRefused(err) {
		t.Errorf("root was told %d, and then the write got %v", never, err)
	}
}

func TestRootsNeverHoldsThoughAStrangerHasAskedFirst(t *testing.T) {
	f, id := serveUsers(t), store.RequestID{Nonce: [16]byte{1}, Since: 1}
	f.askAsStranger(t, f.as("bob"), id)
	never := must(f.resolveAs(f.as("root"), id))
	if err := failure(f.kv().Put(requestid.Attach(f.as("alice"), id, false), putOf("alice/a"))); never != 0 || !requestid.IsRefused(err) {
		t.Errorf("root was told %d, and then the write got %v", never, err)
	}
}

func TestAStrangerIsNotToldNeverOfAWriteThatMayYetBeApplied(t *testing.T) {
	f := serveUsers(t)
	connect := func(name string) *client.Client {
		c := must(client.New(clientv3.Config{Endpoints: []string{f.address}, Username: name, Password: name, Logger: zap.NewNop()}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	alice, bob, ctx := connect("alice"), connect("bob"), t.Context()
	id := must(alice.NewID(ctx))
	if revision, err := bob.Resolve(ctx, id); status.Code(err) != codes.PermissionDenied {
		t.Errorf("bob is told %d, %v", revision, err)
	}
	if written := must(alice.Put(client.WithID(ctx, id), "alice/a", "")); must(alice.Resolve(ctx, id)) != written.Header.Revision {
		t.Error("alice is not told her revision")
	}
	for _, c := range []*client.Client{alice, connect("root")} {
		if revision, err := c.Resolve(ctx, must(alice.NewID(ctx))); revision != 0 || err != nil {
			t.Errorf("%s is told %d, %v", c.Username, revision, err)
		}
	}
}

func TestAStrangerIsNotToldNeverOfAWriteWhoseIDNamesNoSender(t *testing.T) {
	f, id := serveUsers(t), store.RequestID{Nonce: [16]byte{1}, Since: 1}
	if failure(f.resolveAs(f.as("bob"), id)) == nil && failure(f.kv().Put(requestid.Attach(f.as("alice"), id, false), putOf("alice/a"))) == nil {
		t.Error("bob was told never, and then the write was applied")
	}
}

func TestASenderIsToldNeverOfItsOwnWrite(t *testing.T) {
	ca, node, ctx := certstest.NewCA(t), populated(t), t.Context()
	administer(node, enable)
	o := secure(ca)
	o.ClientCertAuth = true
	_, address := node.Serve(t, node, o)
	connect := func(config clientv3.Config) *client.Client {
		config.Endpoints, config.Logger = []string{address}, zap.NewNop()
		c := must(client.New(config))
		t.Cleanup(func() { c.Close() })
		return c
	}
	alice := connect(clientv3.Config{TLS: ca.Client(ca.Issue("alice"))})
	bob := connect(clientv3.Config{TLS: ca.Client(ca.Issue("alice")), Token: must(alice.Authenticate(ctx, "bob", "bob")).Token})
	for name, c := range map[string]*client.Client{"alice": alice, "bob": bob} {
		id := must(c.NewID(ctx))
		if revision, err := c.Resolve(ctx, id); revision != 0 || err != nil || !strings.HasSuffix(string(id), "@"+name) {
			t.Errorf("of %s, %s is told %d, %v", id, name, revision, err)
		}
	}
	bare, _, _ := strings.Cut(string(must(alice.NewID(ctx))), "@")
	if revision, err := alice.Resolve(ctx, client.ID(bare)); revision != 0 || err != nil {
		t.Error("without a name:", err)
	}
	must(alice.Resolve(ctx, client.ID(requestid.AsOwn(bare))))
	// A repeat that changed nothing has shown whose its id is.
	bare, _, _ = strings.Cut(string(must(alice.NewID(ctx))), "@")
	must(alice.Delete(client.WithID(ctx, client.ID(bare)), "alice/missing"))
	must(alice.Resolve(ctx, client.ID(bare)))
}

func TestARequestIDIsItsSendersAlone(t *testing.T) {
	f := serveUsers(t)
	alice, bob := f.as("alice"), f.as("bob")
	id := store.RequestID{Nonce: [16]byte{1}, Since: 1}
	f.askAsStranger(t, bob, id) // must not fence it
	written := must(f.kv().Put(requestid.Attach(alice, id, false), putOf("alice/a"))).Header.Revision
	if hers := must(f.resolveAs(alice, id)); hers != written {
		t.Errorf("alice is told %d", hers)
	}
	for _, other := range []string{"bob", "root"} { // who must learn no revision, and must not be told "never"
		if revision, err := f.resolveAs(f.as(other), id); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s is told %d, %v", other, revision, err)
		}
	}
	if hers := must(f.resolveAs(alice, id)); hers != written {
		t.Errorf("after the others have asked, alice is told %d", hers)
	}
	// A known id is not decided again, and so must not smuggle another request in.
	peek := &pb.PutRequest{Key: []byte("bob/a"), PrevKv: true}
	if err := failure(f.kv().Put(requestid.Attach(alice, id, true), peek)); !errors.Is(err, requestid.Applied(written, rpctypes.ErrGRPCPermissionDenied)) {
		t.Error(err)
	}
}

// Each change reaches the leader after the node has checked the request, as it
// would if the node lagged.
func TestTheLeaderHasTheLastWord(t *testing.T) {
	newPassword := auth.Change{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")}
	for name, c := range map[string]struct {
		change         auth.Change
		repeat, prevKV bool
		want           error
	}{
		"a revoked role":             {revokeAlice, false, false, rpctypes.ErrGRPCPermissionDenied},
		"a new password":             {newPassword, false, false, rpctypes.ErrGRPCInvalidAuthToken},
		"a repeat is shown no value": {revokeAlice, true, true, requestid.Applied(2, rpctypes.ErrGRPCPermissionDenied)},
		"a plain repeat is answered": {revokeAlice, true, false, nil},
		"authentication comes on":    {enable, false, false, nil},
	} {
		node := populated(t)
		administer(node, enable)
		var pending atomic.Bool
		f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			if pending.Swap(false) {
				administer(node, c.change)
			}
			return node.Submit(ctx, p)
		}}, etcdapi.Options{})
		ctx := f.as("alice")
		if c.repeat {
			ctx = requestid.Attach(ctx, store.RequestID{Since: 1}, true)
			must(f.kv().Put(ctx, putOf("alice/a")))
		}
		if c.change.Op == auth.Enable {
			administer(node, auth.Change{Op: auth.Disable})
		}
		pending.Store(true)
		err := failure(pb.NewKVClient(dialFrom(t, 1, f.address)).Put(ctx, &pb.PutRequest{Key: []byte("alice/a"), PrevKv: c.prevKV}))
		if written := node.History.Current().Keys() > 0; !errors.Is(err, c.want) || written != (c.want == nil || c.repeat) {
			t.Errorf("%s: %v, and written: %v", name, err, written)
		}
	}
}

func TestANodeCatchesUpBeforeItRefuses(t *testing.T) {
	node := populated(t)
	administer(node, enable, revokeAlice)
	var lags atomic.Bool
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		if lags.Swap(false) {
			administer(node, auth.Change{Op: auth.GrantRole, User: "alice", Role: "alice"})
		}
		return nil
	}}, etcdapi.Options{})
	alice := f.as("alice")
	lags.Store(true)
	must(f.kv().Put(alice, putOf("alice/a")))
}

func TestNoEventFromAfterARevocationGetsOut(t *testing.T) {
	for _, busy := range []bool{true, false} {
		f := serveUsers(t)
		root := f.as("root")
		stream, _, _ := openWatch(f.as("alice"), f.ActiveConnection(), "alice/a")
		must(f.kv().Put(root, putOf("alice/a")))
		must(stream.Recv())
		administer(f.node, revokeAlice)
		if busy {
			must(f.kv().Put(root, putOf("alice/a")))
		}
		if r, err := stream.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("busy %v: %v, %v", busy, r, err)
		}
	}
}

func TestTheStockClientLosesOnlyTheWatchesThatItMust(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: populated(t)}, etcdapi.Options{})
	alice := f.signedIn(t, "alice")
	own := alice.Watch(t.Context(), "alice/a", clientv3.WithCreatedNotify())
	other := alice.Watch(t.Context(), "bob/a", clientv3.WithCreatedNotify())
	<-own
	<-other
	administer(f.node, enable)
	must(f.kv().Put(f.as("bob"), putOf("bob/a")))
	must(alice.Put(t.Context(), "alice/a", ""))
	if r := <-other; len(r.Events) > 0 || !strings.Contains(fmt.Sprint(r.Err()), "permission denied") {
		t.Errorf("another's key: %v, %v", r.Events, r.Err())
	}
	r := <-own
	for r.Created {
		r = <-own
	}
	if len(r.Events) != 1 {
		t.Errorf("her own key: %v, %v", r.Events, r.Err())
	}
	if r := <-alice.Watch(t.Context(), "bob/a", clientv3.WithRev(1)); len(r.Events) > 0 || r.Err() == nil {
		t.Errorf("a replay: %v, %v", r.Events, r.Err())
	}
}

func TestANewSecretEndsTheStreamsThatOldTokensOpened(t *testing.T) {
	f := serveUsers(t)
	stream, _, _ := openWatch(f.as("alice"), f.ActiveConnection(), "alice/a")
	administer(f.node, auth.Change{Op: auth.Disable}, auth.Change{Op: auth.Enable, Secret: []byte("another")})
	must(f.kv().Put(f.as("root"), putOf("alice/a")))
	if r, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Error(r, err)
	}
}

// etcd is no oracle for these: whether it permits one depends on the shape of its tree.
func TestARangeThatEndsBeforeItStartsReachesNoKey(t *testing.T) {
	f := serveUsers(t)
	bob, alice := f.as("bob"), f.as("alice")
	must(f.kv().Put(alice, putOf("alice/a")))
	must(f.kv().Put(bob, putOf("bob/a")))
	own, others := []byte("bob/z"), []byte("alice/")
	read := must(f.kv().Range(bob, &pb.RangeRequest{Key: own, RangeEnd: others}))
	deletion := must(f.kv().DeleteRange(bob, &pb.DeleteRangeRequest{Key: own, RangeEnd: others, PrevKv: true}))
	if read.Count != 0 || len(read.Kvs) != 0 || deletion.Deleted != 0 {
		t.Error(read, deletion)
	}
	if err := failure(f.kv().Range(alice, &pb.RangeRequest{Key: own, RangeEnd: others})); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Error("from another's key:", err)
	}
}

// It may be restoring, from a time before there were users.
func TestANodeThatHasNotHeardOfUsersRenewsNoLeaseForAStranger(t *testing.T) {
	leader := populated(t)
	must(leader.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 7, TTL: 600}}))
	behind := apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: leader.Submit, OnSync: func(context.Context) error { return context.DeadlineExceeded }}
	stream := must(serveFaulty(t, behind, etcdapi.Options{}).leases().LeaseKeepAlive(t.Context()))
	renew := func() (*pb.LeaseKeepAliveResponse, error) {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 7}) // Recv has the error
		return stream.Recv()
	}
	if response, err := renew(); response.GetTTL() == 0 {
		t.Fatalf("while anyone may, got %v, %v", response, err)
	}
	administer(leader, enable)
	if response, err := renew(); err == nil {
		t.Errorf("a stranger got %v", response)
	}
}

type readOnlyNode struct{ *apitest.Node }

func (n readOnlyNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.ReadOnly = true
	return c
}

// The cluster may have confirmed the right, the user or the password that it has yet to hear of.
func TestAReadOnlyNodeSaysThatItsDenialsMayBeBehind(t *testing.T) {
	f := serveUsers(t)
	_, address := f.node.Serve(t, readOnlyNode{f.node}, etcdapi.Options{})
	conn, alice, bob := dialFrom(t, 1, address), f.as("alice"), f.as("bob")
	administer(f.node, auth.Change{Op: auth.DeleteUser, User: "bob"})
	read := &pb.RangeRequest{Key: []byte("bob/a"), Serializable: true}
	for name, c := range map[string]struct {
		err  error
		code codes.Code
	}{
		"a right":    {failure(pb.NewKVClient(conn).Range(alice, read)), codes.PermissionDenied},
		"a token":    {failure(pb.NewKVClient(conn).Range(bob, read)), codes.Unauthenticated},
		"a user":     {failure(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "bob"})), codes.InvalidArgument},
		"a password": {failure(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "alice"})), codes.InvalidArgument},
	} {
		if status.Code(c.err) != c.code || !strings.Contains(c.err.Error(), "may be behind") {
			t.Errorf("%s: %v", name, c.err)
		}
	}
}
