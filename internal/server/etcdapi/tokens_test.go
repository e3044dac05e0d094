package etcdapi_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// use makes one call with a token, without the stock client's retries.
func (f fixture) use(t *testing.T, token string) error {
	ctx := metadata.AppendToOutgoingContext(f.Ctx(), rpctypes.TokenFieldNameGRPC, token)
	return get(ctx, dialFrom(t, 1, f.address), "alice/a")
}

func TestTheStateIsNotEnoughToMakeAToken(t *testing.T) {
	f := serveUsers(t)
	genuine, _ := auth.ParseToken(f.token("alice"))
	state := f.node.History.Current()
	policy, root := state.Policy(), state.Policy().User(auth.Root)
	_, own, _ := ed25519.GenerateKey(nil)

	copied := apitest.NewNode(t)
	copied.History.Reset(must(store.Load(state.AppendMeta(nil), nil)))
	for name, token := range map[string]string{
		"signed with a new key":       policy.Token(root, math.MaxInt64, own),
		"naming a node's key":         policy.Token(root, math.MaxInt64, append(own.Seed(), genuine.Key...)),
		"issued from a restored copy": serveFaulty(t, apitest.Faulty{Node: copied}, etcdapi.Options{}).token(auth.Root),
	} {
		if err := f.use(t, token); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("a token %s: %v", name, err)
		}
	}
}

func TestATokenLastsForItsTTLAfterItsLastUseOnAnyNode(t *testing.T) {
	const ttl = time.Hour
	node := populated(t)
	administer(node, enable)
	var elapsed atomic.Int64
	now := func() time.Time { return time.Unix(1e9, elapsed.Load()) }
	start := func() fixture {
		return serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{TokenTTL: ttl, Now: now})
	}
	f := start()
	busy := f.token("alice")
	elapsed.Add(int64(time.Millisecond))
	idle := f.token("alice")
	parsed, _ := auth.ParseToken(busy)

	// Each use is on a new node, after the last has stopped, and outlasts its signer's key.
	for step, pause := range []time.Duration{0, ttl / 20, ttl, ttl / 2, ttl, ttl, ttl, ttl} {
		f.server.Stop(t.Context())
		f = start()
		elapsed.Add(int64(pause))
		if err := f.use(t, busy); err != nil {
			t.Fatalf("use %d: %v", step, err)
		}
		eventually(t, "the use is logged", func() bool {
			return max(parsed.Expiry, node.History.Current().TokenExpiry(parsed.ID())) >= now().Add(ttl).UnixMilli()
		})
	}
	if err := f.use(t, idle); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Error("the same user's idle token:", err)
	}
	elapsed.Add(int64(ttl + ttl/10 + time.Millisecond))
	for _, f := range []fixture{f, start()} {
		if err := f.use(t, busy); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Error("once it has been idle:", err)
		}
	}
}

func TestAReadOnlyNodeKeepsItsOwnTokensAlive(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	var elapsed atomic.Int64
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		return store.Result{}, errors.Join(store.ErrRefused, store.ErrReadOnly)
	}}, etcdapi.Options{Now: func() time.Time { return time.Unix(1e9, elapsed.Load()) }})
	token := f.token("alice")
	for day := range 3 {
		elapsed.Add(int64(etcdapi.DefaultTokenTTL))
		if err := f.use(t, token); err != nil {
			t.Errorf("day %d: %v", day, err)
		}
	}
}

func TestABusyTokenLastsOnEveryNodeWhileWritesHaveStopped(t *testing.T) {
	known.Bug(t, "fringe-1", "the other node says .*invalid auth token")
	node := &heldUpNode{Node: populated(t)}
	administer(node.Node, enable)
	var elapsed atomic.Int64
	serve := func() fixture {
		now := func() time.Time { return time.Unix(1e9, elapsed.Load()) }
		return serveFaulty(t, apitest.Faulty{Node: node.Node, OnSubmit: node.Submit}, etcdapi.Options{TokenTTL: time.Minute, Now: now})
	}
	used, other := serve(), serve()
	token := used.token("alice")
	node.failures.Store(1 << 62)
	for range 3 {
		elapsed.Add(int64(30 * time.Second))
		if err := used.use(t, token); err != nil {
			t.Fatal(err)
		}
	}
	if err := other.use(t, token); err != nil {
		t.Error("the other node says", err)
	}
}

// etcd's Go client takes its endpoints in turn, so it signs in at one and calls at the next.
func TestAReadOnlyNodeTakesTheTokenOfAnother(t *testing.T) {
	known.Bug(t, "fringe-3", "invalid auth token")
	readOnly := apitest.Faulty{Node: populated(t), OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		return store.Result{}, errors.Join(store.ErrRefused, store.ErrReadOnly)
	}}
	administer(readOnly.Node, enable)
	token := serveFaulty(t, readOnly, etcdapi.Options{}).token("alice")
	if err := serveFaulty(t, readOnly, etcdapi.Options{}).use(t, token); err != nil {
		t.Error(err)
	}
}

func TestARepeatWithAStaleTokenLearnsOnlyOfItsSendersWrite(t *testing.T) {
	f := serveUsers(t)
	alice := f.as("alice")
	written := must(f.kv().Put(requestid.Attach(alice, requestID(1), false), putOf("alice/a"))).Header.Revision
	administer(f.node, auth.Change{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")})
	conn := dialFrom(t, 1, f.address)
	repeat := func(ctx context.Context, n byte, prevKV bool) error {
		return conn.Invoke(repeatOf(ctx, n), "/etcdserverpb.KV/Put", &pb.PutRequest{Key: []byte("alice/a"), PrevKv: prevKV}, new(pb.PutResponse))
	}
	for i, c := range []struct{ got, want error }{
		{repeat(alice, 1, true), requestid.Applied(written, rpctypes.ErrGRPCInvalidAuthToken)},
		{repeat(alice, 2, true), rpctypes.ErrGRPCInvalidAuthToken},
		{repeat(t.Context(), 1, true), rpctypes.ErrGRPCUserEmpty},
		// A response without values is built in another way, and its sender may have it.
		{repeat(alice, 1, false), nil},
		{repeat(alice, 2, false), rpctypes.ErrGRPCInvalidAuthToken},
		{repeat(t.Context(), 1, false), rpctypes.ErrGRPCUserEmpty},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("repeat %d: %v, want %v", i, c.got, c.want)
		}
	}
}

// etcd's Go client signs in again for each stream, so its watch stream's token goes idle however busy the client is.
func TestTheStockClientCanWatchAgainOnceItsStreamsTokenHasExpired(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	var elapsed atomic.Int64
	f := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{Now: func() time.Time { return time.Unix(1e9, elapsed.Load()) }})
	alice := f.signedIn(t, "alice")
	watch := func(key string) (clientv3.WatchChan, error) {
		events := alice.Watch(t.Context(), key, clientv3.WithCreatedNotify())
		created := <-events
		return events, created.Err()
	}
	old := must(watch("alice/a"))
	elapsed.Add(int64(2 * etcdapi.DefaultTokenTTL))
	if _, err := watch("alice/b"); err == nil {
		t.Fatal("an expired token created a watch")
	}
	again, err := watch("alice/a")
	if err != nil {
		t.Fatal("the second try:", err)
	}
	must(alice.Put(t.Context(), "alice/a", ""))
	for _, events := range []clientv3.WatchChan{old, again} {
		if r := <-events; len(r.Events) != 1 {
			t.Error(r, r.Err())
		}
	}
}

func TestAForgedTokenIsCheckedOnceAndSpoilsNoOther(t *testing.T) {
	f := serveUsers(t)
	genuine := f.token("alice")
	forged := must(base64.RawURLEncoding.DecodeString(genuine))
	forged[len(forged)-40]++
	for range 2 {
		if err := f.use(t, base64.RawURLEncoding.EncodeToString(forged)); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Error(err)
		}
	}
	if n := f.server.SignatureChecks(); n != 1 {
		t.Errorf("it was checked %d times", n)
	}
	if err := f.use(t, genuine); err != nil {
		t.Error("the genuine one:", err)
	}
}

func TestALeaderWhoseClockIsFarAheadSignsNobodyOutOfOtherNodes(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	start := func(ahead time.Duration) fixture {
		now := func() time.Time { return time.Unix(1e9, 0).Add(ahead) }
		return serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{TokenTTL: time.Hour, Now: now})
	}
	signer := start(0)
	token := signer.token("alice")
	signer.server.Stop(t.Context())
	node.SetWall(time.Unix(1e9, 0).Add(24 * time.Hour))
	start(24 * time.Hour).token("alice") // logs its key
	if err := start(0).use(t, token); err != nil {
		t.Error(err)
	}
}

func TestALeaderWhoseClockIsFarAheadSignsNobodyOutThoughManyTokensAreOnRecord(t *testing.T) {
	node, now := populated(t), time.Unix(1e9, 0)
	administer(node, enable)
	start := func(ahead time.Duration) fixture {
		return serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{TokenTTL: time.Hour, Now: func() time.Time { return now.Add(ahead) }})
	}
	signer := start(0)
	token := signer.token("alice")
	signer.server.Stop(t.Context())
	for batch := range 1 << 16 / store.TokenBatchMax {
		c := store.Command{Kind: store.KindTokens, Tokens: make([]auth.TokenRecord, store.TokenBatchMax)}
		for i := range c.Tokens {
			r := &c.Tokens[i]
			r.Owner, r.Digest[0], r.Digest[1], r.Expiry = uint32(1+batch), byte(i>>8), byte(i), now.Add(12*time.Hour).UnixMilli()
		}
		must(node.Submit(t.Context(), store.Proposal{Command: c, Caller: auth.Node}))
	}
	node.SetWall(now.Add(24 * time.Hour))
	start(24 * time.Hour).token("alice") // logs its key
	if err := start(0).use(t, token); err != nil {
		t.Error(err)
	}
}

// The leader's record of the token seems good to the other node for longer than the leader will keep it.
func TestATokenInUseOutlivesARecordThatALeaderWhoseClockIsAheadMadeOfIt(t *testing.T) {
	const ttl, ahead = 20 * time.Minute, 15 * time.Minute
	node := populated(t)
	administer(node, enable)
	var elapsed atomic.Int64
	clock := func(ahead time.Duration) time.Time { return time.Unix(1e9, elapsed.Load()).Add(ahead) }
	start := func(ahead time.Duration) fixture {
		return serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{TokenTTL: ttl, Now: func() time.Time { return clock(ahead) }})
	}
	pass := func(d time.Duration) {
		elapsed.Add(int64(d))
		node.Pass(d)
		node.SetWall(clock(ahead))
	}
	// Tokens that wait to be logged go together, so this one's record shows that those before it are in.
	useAndLog := func(f fixture, tokens ...string) {
		last, _ := auth.ParseToken(tokens[len(tokens)-1])
		for _, token := range tokens {
			if err := f.use(t, token); err != nil {
				t.Fatal(err)
			}
		}
		eventually(t, "the use is logged", func() bool { return node.History.Current().TokenExpiry(last.ID()) != 0 })
	}
	right, leader := start(0), start(ahead)
	pass(0)
	token, marker := right.token("alice"), right.token(auth.Root)
	useAndLog(leader, token)
	pass(16 * time.Minute)
	useAndLog(right, token, marker)
	pass(8 * time.Minute)
	start(ahead).token("alice") // logs its key, and removes what has expired
	for _, f := range []fixture{right, start(0)} {
		if err := f.use(t, token); err != nil {
			t.Error(err)
		}
	}
}

func TestATokenStaysEndedThoughItsUserGetsTheSameHashAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	f := serveUsers(t)
	root, users := f.as("root"), pb.NewAuthClient(f.ActiveConnection())
	hash := base64.StdEncoding.EncodeToString(f.node.History.Current().Policy().User("bob").Password)
	setHash := func() {
		must(users.UserChangePassword(root, &pb.AuthUserChangePasswordRequest{Name: "bob", HashedPassword: hash}))
	}
	setAnother := func() {
		must(users.UserChangePassword(root, &pb.AuthUserChangePasswordRequest{Name: "bob", Password: "another"}))
	}
	addAgain := func() {
		must(users.UserDelete(root, &pb.AuthUserDeleteRequest{Name: "bob"}))
		must(users.UserAdd(root, &pb.AuthUserAddRequest{Name: "bob", HashedPassword: hash}))
		must(users.UserGrantRole(root, &pb.AuthUserGrantRoleRequest{User: "bob", Role: "bob"}))
	}
	for i, steps := range [][]func(){{setAnother, setHash}, {setAnother, setHash}, {addAgain}, {addAgain}} {
		bob := f.as("bob")
		must(f.kv().Put(bob, putOf("bob/a")))
		for _, step := range steps {
			step()
		}
		if err := failure(f.kv().Put(bob, putOf("bob/a"))); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("round %d: %v", i, err)
		}
	}
	if stored := auth.Hash(f.node.History.Current().Policy().User("bob").Password); base64.StdEncoding.EncodeToString(stored) != hash {
		t.Errorf("the hash has become %q", stored)
	}
}
