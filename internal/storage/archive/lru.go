package archive

import (
	"container/list"
	"sync"
)

// An lru is a map that keeps the most recently used values that fit a budget.
// It is safe for concurrent use.
type lru[K comparable, V any] struct {
	bytesMax int64

	mu    sync.Mutex // guards the rest
	bytes int64
	order list.List // of lruItem, most recent first
	items map[K]*list.Element
}

type lruItem[K comparable, V any] struct {
	key   K
	value V
	bytes int64
}

func newLRU[K comparable, V any](bytesMax int64) *lru[K, V] {
	return &lru[K, V]{bytesMax: bytesMax, items: make(map[K]*list.Element)}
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

func (c *lru[K, V]) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// add returns the values that it replaced or pushed out.
func (c *lru[K, V]) add(key K, value V, bytes int64) (dropped []V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.items[key]; ok {
		dropped = append(dropped, c.drop(e).value)
	}
	c.items[key] = c.order.PushFront(lruItem[K, V]{key, value, bytes})
	for c.bytes += bytes; c.bytes > c.bytesMax; {
		dropped = append(dropped, c.drop(c.order.Back()).value)
	}
	return dropped
}

func (c *lru[K, V]) remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.items[key]; ok {
		c.drop(e)
	}
}

// removeFunc removes and returns the values that are unwanted.
func (c *lru[K, V]) removeFunc(unwanted func(V) bool) (removed []V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.items {
		if unwanted(e.Value.(lruItem[K, V]).value) {
			removed = append(removed, c.drop(e).value)
		}
	}
	return removed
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
	c.bytes -= item.bytes
	return item
}
