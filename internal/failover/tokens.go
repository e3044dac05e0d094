package failover

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/auth"
	"github.com/cairn-kv/cairn/internal/extension"
)

// A generation of a tokenSet ends at either bound.
const (
	tokenGenerationAge = time.Minute
	tokenGenerationMax = 128 << 10
)

var tokenSeed = maphash.MakeSeed()

// UserInToken returns the user whose token is in a call's metadata, if any.
func UserInToken(ctx context.Context) string {
	if token, ok := auth.ParseToken(strings.TrimPrefix(tokenOf(ctx), "Bearer ")); ok {
		return token.Caller.Name
	}
	return ""
}

// tokenOf returns the token in a call's metadata, if any.
func tokenOf(ctx context.Context) string {
	md, _ := metadata.FromOutgoingContext(ctx)
	if tokens := slices.Concat(md[rpctypes.TokenFieldNameGRPC], md[rpctypes.TokenFieldNameSwagger]); len(tokens) > 0 && tokens[0] != extension.AnonymousToken {
		return tokens[0]
	}
	return ""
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
