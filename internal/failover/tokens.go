package failover

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A generation of a tokenSet ends at either bound.
const (
	tokenGenerationAge = time.Minute
	tokenGenerationMax = 128 << 10
)

var tokenSeed = maphash.MakeSeed()

// UserInToken returns the user whose token is in a call's metadata, if any.
func UserInToken(ctx context.Context) string {
	if token, ok := auth.ParseToken(strings.TrimPrefix(TokenOf(ctx), "Bearer ")); ok {
		return token.Caller.Name
	}
	return ""
}

// TokenOf returns the token in a call's metadata, if any.
func TokenOf(ctx context.Context) string {
	tokens := metadata.ValueFromOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC)
	if len(tokens) == 0 {
		tokens = metadata.ValueFromOutgoingContext(ctx, rpctypes.TokenFieldNameSwagger)
	}
	if len(tokens) > 0 && tokens[0] != extension.AnonymousToken {
		return tokens[0]
	}
	return ""
}

// signInKey leads to the connection of a call that must get a new token by itself.
type signInKey struct{}

// signingIn returns the context for a call that etcd's client cannot be left to make again once it has signed
// in: a stream that has begun, or a write that is in doubt, whose caller would get the error of a failed sign-in.
func (r *Retrier) signingIn(ctx context.Context, conn *grpc.ClientConn) context.Context {
	if !r.SignsIn || TokenOf(ctx) != "" { // one in the metadata cannot be replaced
		return ctx
	}
	return context.WithValue(ctx, signInKey{}, conn)
}

// signedInAgain reports whether a call failed for want of a good token, and its connection now has one.
// Only etcd's interceptor can replace that, and it runs outside ours. So it is given a read that fails in the same way.
func signedInAgain(ctx context.Context, failure error) bool {
	conn, ok := ctx.Value(signInKey{}).(*grpc.ClientConn)
	if !ok || !lacksToken(failure) {
		return false
	}
	_, err := pb.NewMaintenanceClient(conn).Status(context.WithValue(ctx, signInKey{}, nil), new(pb.StatusRequest))
	return err == nil
}

// lacksToken reports whether err is for want of a good token, which may also be why a response was withheld.
func lacksToken(err error) bool {
	revision, applied := requestid.AppliedAt(err)
	return slices.ContainsFunc([]error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty}, func(reason error) bool {
		return errors.Is(err, reason) || applied && errors.Is(err, requestid.Applied(revision, reason))
	})
}

// A tokenSet is the tokens that the cluster has lately accepted. A caller with any other gets an id only by
// asking. If its write were in doubt instead, it could not resolve that, and so would not be told to sign in again.
// The empty token is always in the set: see seenBy.
type tokenSet struct {
	mu            sync.Mutex // guards all
	recent, older map[uint64]bool
	began         time.Time // recent
}

func (s *tokenSet) add(token string) { s.set(token, true) }

func (s *tokenSet) remove(token string) {
	if s.has(token) { // or bad tokens would push out good ones
		s.set(token, false)
	}
}

func (s *tokenSet) set(token string, accepted bool) {
	if token == "" {
		return
	}
	hash := maphash.String(tokenSeed, token)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age()
	s.recent[hash] = accepted
}

func (s *tokenSet) has(token string) bool {
	if token == "" {
		return true
	}
	hash := maphash.String(tokenSeed, token)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age()
	if accepted, known := s.recent[hash]; known {
		return accepted
	}
	return s.older[hash]
}

func (s *tokenSet) age() {
	age := time.Since(s.began)
	if age > 2*tokenGenerationAge {
		s.recent = nil
	}
	if age > tokenGenerationAge || len(s.recent) >= tokenGenerationMax {
		s.recent, s.older, s.began = map[uint64]bool{}, s.recent, time.Now()
	}
}
