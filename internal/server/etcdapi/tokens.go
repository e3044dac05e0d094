package etcdapi

import (
	"context"
	"crypto/ed25519"
	"errors"
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// Each process signs tokens with a key of its own, which never leaves its memory, and
// logs a digest of the public half. So a token is good on every node, also once its
// signer has died, and nothing in the bucket is enough to make one. That key is also the one
// by which its peers know it, and they take its tokens while it is connected, for it may be
// unable to write. That trusts it no further: any peer can have a key logged.
//
// A token lasts for the TTL after its last use. It is given a tenth more than that, and
// a use that finds less than the TTL left logs a later expiry, in the background. So a
// busy token costs ten records in each TTL for each node that it is used on, and no call
// waits for one.

const (
	// DefaultTokenTTL is longer than etcd's five minutes. That means fewer records, and
	// is kinder to clients that sign in only once.
	DefaultTokenTTL = 24 * time.Hour

	// keySpanMin keeps a short TTL from making an idle cluster log its keys all the time.
	keySpanMin = time.Hour
	// recordInterval is how often a node looks for records to log, unless it is woken.
	recordInterval = 100 * time.Millisecond
	// recordTimeout bounds one attempt to log records.
	recordTimeout = 2 * time.Second
	// knownTokensMax bounds each generation of a tokenCache, and the records that wait to
	// be logged, to a few megabytes.
	knownTokensMax = 1 << 16
	// busyTokensMax bounds those that are kept parsed.
	busyTokensMax = 1 << 12
)

// tokens is a Server's part in issuing tokens and keeping them alive.
type tokens struct {
	key   ed25519.PrivateKey // unless the Backend is a Peer
	cache tokenCache
	// forged has the tokens whose signatures have failed, since each call is judged several times.
	forged tokenCache
	// busy has tokens that were good at their last use, by their hashes. It spares a call two parsings and a lock.
	busy   [busyTokensMax]atomic.Pointer[busyToken]
	seed   maphash.Seed
	checks atomic.Int64  // of signatures
	wake   chan struct{} // says that the cache has records to log
	// failing says that replicateTokens' last attempt failed. A sign-in then waits for none of its own, which would outlast etcdctl's patience.
	failing atomic.Bool
}

// A busyToken needs no more than a look at its user until extendAt, when less than the TTL is left of it.
type busyToken struct {
	text     string
	caller   auth.Caller
	extendAt time.Time
}

func newTokens() *tokens {
	_, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		panic(err) // the system's source of randomness does not fail
	}
	t := &tokens{key: private, seed: maphash.MakeSeed(), wake: make(chan struct{}, 1)}
	t.cache.unlogged = map[auth.TokenID]int64{}
	return t
}

func (t *tokens) notify() { wait.Wake(t.wake) }

// signed is token.Signed, but checks a forged one only once. An id covers the signature.
func (t *tokens) signed(token *auth.Token, id auth.TokenID) bool {
	if t.forged.expiry(id) != 0 {
		return false
	}
	t.checks.Add(1)
	signed := token.Signed()
	if !signed {
		t.forged.remember(id, math.MaxInt64)
	}
	return signed
}

// signingKey returns this process's key. A token begins with its version, as nothing that TLS or X.509 signs does.
func (s *Server) signingKey() ed25519.PrivateKey {
	if p, ok := s.backend.(Peer); ok {
		return p.PeerKey()
	}
	return s.tokens.key
}

func (s *Server) keyID() auth.TokenID { return auth.KeyID(s.signingKey().Public().(ed25519.PublicKey)) }

func (s *Server) trustsKey(state *store.State, key ed25519.PublicKey, now time.Time) bool {
	id := auth.KeyID(key)
	p, isPeer := s.backend.(Peer)
	return id == s.keyID() || state.TokenExpiry(id) >= now.UnixMilli() || isPeer && p.HasPeerWith(key)
}

// tokenExpiry returns the expiry to give a token that is issued or used now.
func (s *Server) tokenExpiry(now time.Time) int64 {
	return now.Add(s.options.TokenTTL + s.options.TokenTTL/10).UnixMilli()
}

// issueToken returns a token for one of policy's users. It outlives this process once the key is on
// record. If that cannot be done the token is given all the same, for reads must go on while writes do not.
func (s *Server) issueToken(ctx context.Context, policy *auth.Policy, u *auth.User, halted bool) string {
	now := s.options.Now()
	expiry := s.tokenExpiry(now)
	if !halted && s.history.Current().TokenExpiry(s.keyID()) < expiry {
		unlogged := s.tokens.failing.Load() || s.logTokens(ctx, s.keyRecord(now)) != nil
		if unlogged && s.backend.Cluster().CommitTook >= recordTimeout/2 { // it may only be late
			s.awaitKey(ctx)
		}
	}
	return policy.Token(u, expiry, s.signingKey())
}

// awaitKey gives replicateTokens the time that a write may take to put this process's key on record.
func (s *Server) awaitKey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.options.WriteTimeout)
	defer cancel()
	for s.history.Current().TokenExpiry(s.keyID()) < s.options.Now().UnixMilli() && s.running.Err() == nil {
		if wait.Sleep(ctx, recordInterval) != nil {
			return
		}
	}
}

// verifyToken returns the caller who shows a token, which counts as a use of it. It does
// not block. If it refuses a token that was good once, it still says whose that was.
func (s *Server) verifyToken(state *store.State, text string) (auth.Caller, auth.Refusal) {
	now := s.options.Now()
	slot := &s.tokens.busy[maphash.String(s.tokens.seed, text)%busyTokensMax]
	if t := slot.Load(); t != nil && t.text == text && now.Before(t.extendAt) && state.Policy().MayEnter(t.caller) == auth.Allowed {
		return t.caller, auth.Allowed
	}
	t, ok := auth.ParseToken(text)
	if !ok {
		return auth.Caller{}, auth.InvalidToken
	}
	id := t.ID()
	own := s.tokens.cache.expiry(id)
	expiry := max(own, state.TokenExpiry(id))
	if expiry == 0 {
		if !s.trustsKey(state, t.Key, now) || !s.tokens.signed(&t, id) {
			return auth.Caller{}, auth.InvalidToken
		}
		own, expiry = t.Expiry, t.Expiry
		s.tokens.cache.remember(id, expiry)
	}
	if now.UnixMilli() > expiry || state.Policy().MayEnter(t.Caller) != auth.Allowed {
		return t.Caller, auth.InvalidToken
	}
	// Another node's record does not count here: if its clock is ahead, that is kept for less time than it says.
	if own < now.Add(s.options.TokenTTL).UnixMilli() {
		s.tokens.cache.extend(id, s.tokenExpiry(now))
		s.tokens.notify()
	} else {
		slot.Store(&busyToken{text, t.Caller, time.UnixMilli(own).Add(-s.options.TokenTTL)})
	}
	return t.Caller, auth.Allowed
}

// A key's record must outlast each token that it signs. It is logged for three spans, and
// again once less than two are left.
func (s *Server) keySpan() time.Duration { return max(s.options.TokenTTL, keySpanMin) }

func (s *Server) keyRecord(now time.Time) auth.TokenRecord {
	return auth.TokenRecord{TokenID: s.keyID(), Expiry: now.Add(3 * s.keySpan()).UnixMilli()}
}

// replicateTokens logs this process's key, and the tokens that it has extended, until Stop.
// A read-only node cannot, so what it issues or extends is good only there.
func (s *Server) replicateTokens() {
	for {
		select {
		case <-s.running.Done():
			return
		case <-s.tokens.wake:
		case <-time.After(wait.OnBeat(recordInterval)):
		}
		state, now := s.history.Current(), s.options.Now()
		if state == nil || !state.Policy().Enabled() {
			continue
		}
		records := s.tokens.cache.due(store.TokenBatchMax - 1)
		if state.TokenExpiry(s.keyID()) < now.Add(2*s.keySpan()).UnixMilli() {
			records = append(records, s.keyRecord(now))
		}
		if len(records) == 0 {
			s.tokens.failing.Store(false)
			continue
		}
		err := s.logTokens(s.running, records...)
		switch s.tokens.failing.Store(err != nil); {
		case errors.Is(err, store.ErrReadOnly):
			return
		case err == nil:
			s.tokens.cache.logged(records)
			s.tokens.notify() // there may be more
		}
	}
}

func (s *Server) logTokens(ctx context.Context, records ...auth.TokenRecord) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	c := store.Command{Kind: store.KindTokens, Tokens: records, Wall: s.options.Now().UnixMilli()}
	v, err := s.backend.Submit(ctx, store.Proposal{Command: c, Caller: auth.Node})
	return errors.Join(err, v.Err())
}
