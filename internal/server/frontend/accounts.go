package frontend

import (
	"cmp"
	"context"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// Each call is charged to an account. While authentication is off, that is its
// address's. While it is on, a user's calls are charged to the user, and anonymous
// calls to a small ledger of their own, so that they can take nothing from users.

// anonymousDivisor is how many times smaller the limits on anonymous calls are. By
// default that lets 23,000 clients behind one proxy sign in at once.
const anonymousDivisor = 32

// These bound the large messages that a node decodes for anonymous calls, to a few of the
// largest at once, and after that to a few hundredths of a core.
const (
	unvettedBytesBurst     = 6 << 20
	unvettedBytesPerSecond = 512 << 10
)

// spareLimits are what each connection's anonymous calls may hold when their ledger
// is full. Signing in is anonymous too, and must not be crowded out. One client may
// have three quarters of these: four calls.
var spareLimits = quota.Limits{quota.Streams: 5, quota.Bytes: 16 << 10}

func newAnonymousLedger(limits quota.Limits) *quota.Ledger {
	for r := range limits {
		limits[r] = max(cmp.Or(limits[r], quota.Defaults[r])/anonymousDivisor, spareLimits[r], 1)
	}
	return quota.NewAnonymousLedger(limits)
}

func newSpareAccount() *quota.Account { return quota.NewAnonymousLedger(spareLimits).Open("spare") }

// newFollowerAccount is for the one stream on which a connection's client follows the cluster, for as long as it lasts.
func newFollowerAccount() *quota.Account {
	return quota.NewAnonymousLedger(quota.Limits{quota.Streams: 1, quota.Bytes: spareLimits[quota.Bytes]}).Open("follower")
}

// vetMessage lets an anonymous call send a large message now and then. A client that
// merely lacks a token so gets the error that etcd gives, which may be about the request.
// One that floods is refused before anything is decoded.
func (s *Frontend) vetMessage(ctx context.Context, bytes int) error {
	if s.unvetted.AllowN(time.Now(), bytes) {
		return nil
	}
	return s.options.Vet(ctx)
}

// ClientFor returns the account to charge a new gRPC call to, or why the call is turned away.
func (s *Frontend) ClientFor(ctx context.Context) (*quota.Account, error) {
	if err := s.views.checkAddressee(ctx); err != nil {
		return nil, err
	}
	c := connectionOf(ctx)
	if c == nil {
		return leavingRoom(ctx, s.accountOn(ctx, s.gatewayClient(ctx)))
	}
	if c.refusal != nil {
		return nil, c.refusal
	}
	account := s.accountOn(ctx, c)
	if !account.Anonymous() {
		return leavingRoom(ctx, account)
	}
	// Honest clients make two calls without credentials. Behind a proxy they share
	// a connection, and so its spare account, with any stranger's idle streams.
	switch method := grpcserver.CallOf(ctx).Method(); {
	case method == pb.Auth_Authenticate_FullMethodName && hasRoomForACall(c.signIn):
		return c.signIn, nil
	case method == extension.FollowPath && hasRoomForACall(c.follower()):
		return c.follower(), nil
	}
	return account, nil
}

// leavingRoom returns a, unless the call is one more waiter for a lock, which could keep the holder's Unlock out.
func leavingRoom(ctx context.Context, a *quota.Account) (*quota.Account, error) {
	if requestid.Queues(grpcserver.CallOf(ctx).Method()) && !a.Anonymous() {
		if err := a.CheckHeadroom(quota.Streams); err != nil {
			return nil, LimitError(err)
		}
	}
	return a, nil
}

func hasRoomForACall(a *quota.Account) bool {
	return a.HasRoom(quota.Streams, 1) && a.HasRoom(quota.Bytes, spareLimits[quota.Bytes]/2)
}

func (s *Frontend) accountOn(ctx context.Context, c *connection) *quota.Account {
	user, anonymous := s.options.UserOfCall(ctx)
	switch {
	case anonymous && c.anonymous.HasRoom(quota.Streams, 1) && c.anonymous.HasRoom(quota.Bytes, spareLimits[quota.Bytes]):
		return c.anonymous
	case anonymous:
		return c.spare()
	}
	c.keep()
	if user == "" {
		return c.account
	}
	return s.connections.ledger.User(user)
}

// gatewayClient stands in for the connection behind a call that the gateway has made.
// That makes one call at a time, so each call may have a spare account.
func (s *Frontend) gatewayClient(ctx context.Context) *connection {
	// The gateway puts its client's address after any that the client claims.
	chain := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"), ", ")
	c := &connection{address: quota.AddressOf(net.ParseIP(chain[strings.LastIndex(chain, " ")+1:])), spare: newSpareAccount, keep: func() {}}
	c.account, c.anonymous = s.connections.ledger.Open(c.address), s.connections.anonymous.Open(c.address)
	c.account.Close() // the real connection keeps both open
	c.anonymous.Close()
	return c
}

// A Client is where a call comes from.
type Client struct {
	Address string
	Account *quota.Account // of that address
	// Connection is equal for the calls of one connection, and for all that the gateway makes.
	Connection any
}

// Client returns where a call comes from, even if that is through the gateway.
func (s *Frontend) Client(ctx context.Context) Client {
	c := connectionOf(ctx)
	client := c
	if c == nil {
		client = s.gatewayClient(ctx)
	}
	return Client{client.address, client.account, c}
}
