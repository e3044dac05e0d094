package etcdapi

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// Each process signs tokens with a private key that never leaves its memory, and writes a digest of
// the public key to the replicated log. So a token is valid on every node, even after its signer has
// died, and nothing in the bucket is enough to forge one.
//
// A token is valid for the TTL after its last use. Its expiry is set a tenth of the TTL later than
// that. When a use finds less than the TTL left, the node writes a later expiry to the log, in the
// background. So a busy token costs ten records in each TTL, and no call waits for one.

const (
	// DefaultTokenTTL is longer than etcd's five minutes. That means fewer records in the log, and suits clients that
	// authenticate only once.
	DefaultTokenTTL = 24 * time.Hour

	// keySpanMin keeps a short TTL from making an idle cluster write its signing keys to the log all the time.
	keySpanMin = time.Hour
	// recordInterval is how often a node looks for records to log, unless it is woken.
	recordInterval = 100 * time.Millisecond
	// recordTimeout bounds one attempt to log records, and so how long a sign-in waits for this node's key to be
	// logged. If the wait times out, the token works on this node at once, and on the others once the key is logged.
	recordTimeout = 2 * time.Second
	// knownTokensMax bounds each generation of a tokenCache, and the records that wait to
	// be logged, to a few megabytes.
	knownTokensMax = 1 << 16
)

// forged is the expiry under which a token with a wrong signature is cached. HTTP/2 lets a client send the same
// token again in one byte, and checking its signature each time would cost 40 µs.
const forged = 1

// A tokenCache is what a node knows of tokens beyond what has been logged.
type tokenCache struct {
	mu sync.Mutex // guards all the fields
	// recent and older map each token whose signature has been checked to its expiry, or to forged. When recent is
	// full it replaces older, so only idle tokens are forgotten.
	recent, older map[auth.TokenID]int64
	unlogged      map[auth.TokenID]int64 // extended expiries that have yet to be written to the log
}

// expiry returns 0 for a token that is not known.
func (c *tokenCache) expiry(id auth.TokenID) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if expiry, ok := c.recent[id]; ok {
		return expiry
	}
	expiry := c.older[id]
	if expiry != 0 {
		c.put(id, expiry)
	}
	return expiry
}

// put must be called with c.mu held.
func (c *tokenCache) put(id auth.TokenID, expiry int64) {
	if c.recent == nil || len(c.recent) >= knownTokensMax {
		c.recent, c.older = map[auth.TokenID]int64{}, c.recent
	}
	c.recent[id] = max(c.recent[id], expiry)
}

func (c *tokenCache) remember(id auth.TokenID, expiry int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(id, expiry)
}

// extend is like remember, and also queues the new expiry for the log, so that the other nodes learn it.
func (c *tokenCache) extend(id auth.TokenID, expiry int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(id, expiry)
	if len(c.unlogged) < knownTokensMax {
		c.unlogged[id] = expiry
	}
}

// due returns up to n of the records that wait to be logged.
func (c *tokenCache) due(n int) (records []auth.TokenRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, expiry := range c.unlogged {
		if len(records) == n {
			break
		}
		records = append(records, auth.TokenRecord{TokenID: id, Expiry: expiry})
	}
	return records
}

func (c *tokenCache) logged(records []auth.TokenRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range records {
		if c.unlogged[r.TokenID] == r.Expiry {
			delete(c.unlogged, r.TokenID)
		}
	}
}

// tokens is a Server's state for issuing tokens and extending them.
type tokens struct {
	key   ed25519.PrivateKey
	keyID auth.TokenID
	cache tokenCache
	wake  chan struct{} // says that the cache has records to log
}

func newTokens() *tokens {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		panic(err) // the system's source of randomness does not fail
	}
	t := &tokens{key: private, keyID: auth.KeyID(public), wake: make(chan struct{}, 1)}
	t.cache.unlogged = map[auth.TokenID]int64{}
	return t
}

func (t *tokens) notify() { wait.Wake(t.wake) }

// tokenExpiry returns the expiry to give a token that is issued or used now.
func (s *Server) tokenExpiry(now time.Time) int64 {
	return now.Add(s.options.TokenTTL + s.options.TokenTTL/10).UnixMilli()
}

// issueToken returns a token for one of policy's users.
func (s *Server) issueToken(ctx context.Context, policy *auth.Policy, u *authpb.User) string {
	now := s.options.Now()
	expiry := s.tokenExpiry(now)
	if s.history.Current().TokenExpiry(s.tokens.keyID) < expiry {
		_ = s.logTokens(ctx, s.keyRecord(now)) // replicateTokens tries again
	}
	return policy.Token(u, expiry, s.tokens.key)
}

// verifyToken returns the caller that a token names, and counts this as a use of the token. It does not block. If
// it refuses a genuine token that has expired or been revoked, it still returns the caller.
func (s *Server) verifyToken(state *store.State, text string) (auth.Caller, auth.Refusal) {
	now := s.options.Now()
	t, ok := auth.ParseToken(text)
	if !ok {
		return auth.Caller{}, auth.InvalidToken
	}
	id := t.ID()
	expiry := max(s.tokens.cache.expiry(id), state.TokenExpiry(id))
	if expiry == 0 {
		keyID := auth.KeyID(t.Key)
		if trusted := keyID == s.tokens.keyID || state.TokenExpiry(keyID) >= now.UnixMilli(); !trusted {
			return auth.Caller{}, auth.InvalidToken
		}
		expiry = forged
		if t.Signed() {
			expiry = t.Expiry
		}
		s.tokens.cache.remember(id, expiry)
	}
	if expiry == forged {
		return auth.Caller{}, auth.InvalidToken
	}
	if now.UnixMilli() > expiry || state.Policy().MayEnter(t.Caller) != auth.Allowed {
		return t.Caller, auth.InvalidToken
	}
	if expiry < now.Add(s.options.TokenTTL).UnixMilli() {
		s.tokens.cache.extend(id, s.tokenExpiry(now))
		s.tokens.notify()
	}
	return t.Caller, auth.Allowed
}

// keySpan is the unit of a signing key's lifetime in the log. The key's record must outlast every token that the
// key signs, so it is written to expire in three spans, and written again once less than two are left.
func (s *Server) keySpan() time.Duration { return max(s.options.TokenTTL, keySpanMin) }

func (s *Server) keyRecord(now time.Time) auth.TokenRecord {
	return auth.TokenRecord{TokenID: s.tokens.keyID, Expiry: now.Add(3 * s.keySpan()).UnixMilli()}
}

// replicateTokens writes this process's key, and the expiries that it has extended, to the log until Stop. A
// read-only node cannot write, so the tokens that it issues or extends are valid only on that node.
func (s *Server) replicateTokens() {
	ticks := time.NewTicker(recordInterval)
	defer ticks.Stop()
	for {
		select {
		case <-s.running.Done():
			return
		case <-s.tokens.wake:
		case <-ticks.C:
		}
		state, now := s.history.Current(), s.options.Now()
		if state == nil || !state.Policy().Enabled() {
			continue
		}
		records := s.tokens.cache.due(store.TokenBatchMax - 1)
		if state.TokenExpiry(s.tokens.keyID) < now.Add(2*s.keySpan()).UnixMilli() {
			records = append(records, s.keyRecord(now))
		}
		if len(records) == 0 {
			continue
		}
		switch err := s.logTokens(s.running, records...); {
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
