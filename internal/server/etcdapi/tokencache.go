package etcdapi

import (
	"sync"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A tokenCache is what a node knows of tokens beyond what has been logged.
type tokenCache struct {
	mu sync.Mutex // guards all
	// recent and older have the tokens whose signatures have been checked, with their
	// expiry. When recent is full it replaces older, so only idle tokens are forgotten.
	recent, older map[auth.TokenID]int64
	unlogged      map[auth.TokenID]int64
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

// put needs the lock.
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

// extend is remember, for an expiry that the other nodes must hear of.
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
