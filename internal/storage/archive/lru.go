package archive

import (
	"container/list"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

// An lru is a least-recently-used cache whose size is bounded by a memory account. It is safe
// for concurrent use.
type lru[K comparable, V any] struct {
	account *memory.Account

	mu    sync.Mutex // guards the rest
	order list.List  // of lruItem, most recent first
	items map[K]*list.Element
}

type lruItem[K comparable, V any] struct {
	key   K
	value V
	bytes int64
}

func newLRU[K comparable, V any](account *memory.Account) *lru[K, V] {
	c := &lru[K, V]{account: account, items: make(map[K]*list.Element)}
	account.MakeCache(c.free)
	return c
}

func (c *lru[K, V]) free(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for bytes > 0 && c.order.Len() > 0 {
		bytes -= c.drop(c.order.Back()).bytes
	}
}

func (c *lru[K, V]) get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.items[key]
	if !ok {
		return value, false
	}
	c.order.MoveToFront(e)
	return e.Value.(lruItem[K, V]).value, true
}

// add inserts a value, and returns the values that it replaced or evicted.
func (c *lru[K, V]) add(key K, value V, bytes int64) (dropped []V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.items[key]; ok {
		dropped = append(dropped, c.drop(e).value)
	}
	c.items[key] = c.order.PushFront(lruItem[K, V]{key, value, bytes})
	c.account.Force(bytes)
	for c.account.Room() < 0 {
		dropped = append(dropped, c.drop(c.order.Back()).value)
	}
	return dropped
}

// dropOldest removes and returns the value that was used longest ago, if there is any.
func (c *lru[K, V]) dropOldest() (value V, bytes int64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.order.Len() == 0 {
		return value, 0, false
	}
	item := c.drop(c.order.Back())
	return item.value, item.bytes, true
}

// drop needs mu to be held.
func (c *lru[K, V]) drop(e *list.Element) lruItem[K, V] {
	item := c.order.Remove(e).(lruItem[K, V])
	delete(c.items, item.key)
	c.account.Shrink(item.bytes)
	return item
}
