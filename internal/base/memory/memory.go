// Package memory divides a limit on memory among a tree of accounts.
//
// An account has a reserve, which is guaranteed to it, and a maximum. Between the two it draws on the part of
// its parent's memory that is not reserved, in competition with its siblings. A cache may also use other
// accounts' idle reserves, since it frees memory on demand.
//
// Work that needs several accounts cannot deadlock, provided that it takes them in one fixed order, waits at
// most once on each, and each has a reserve. That holds because an account with a reserve depends on no other
// account: when it is empty, Grow grants one request of any size. The price is that the limit can be
// exceeded, by one request for each such account, and by Force.
//
// Force, Set and Shrink cost a few atomic additions. TryGrow and Grow also take the tree's mutex for a
// moment. All methods are safe for concurrent use.
package memory

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Limits are the bounds of an account, in bytes.
type Limits struct {
	// Reserve is guaranteed to the account, whatever the others hold.
	Reserve int64
	// Max is the most that the account may hold. Zero means the parent's maximum.
	Max int64
	// ShareIdle lets other accounts use the part of the reserve that is idle. It is for an owner that keeps
	// within its reserve by itself, and only reports its usage through Set or Force. When that usage rises,
	// the memory comes back as the other accounts' work finishes.
	ShareIdle bool
}

// An Account counts the bytes that one part of the program holds.
type Account struct {
	name   string
	limits Limits
	parent *Account
	tree   *tree
	// own is the reserve that no other account may use. It is 0 with ShareIdle.
	own int64
	// independent says that Grow grants any one request while the account is empty.
	independent bool
	// free is nil unless the account is a cache.
	free func(bytes int64)

	// used is what the account and those below it hold.
	used atomic.Int64
	// committed is like used, but counts each child as holding at least its own reserve, and a cache as
	// holding exactly that.
	committed atomic.Int64
	// denials counts the requests that were refused or had to wait.
	denials atomic.Int64

	// The tree's mutex guards these.
	children       []*Account
	reserved       int64     // the sum of the children's reserves
	emptyCommitted int64     // what committed is while the account is empty
	queue          list.List // of the *waiters that this account holds up, oldest first
}

type tree struct {
	root    *Account
	waiters atomic.Int64
	caches  atomic.Pointer[[]*Account]
	freeing atomic.Bool

	mu     sync.Mutex // guards the rest, and makes checking the limits and growing one step
	queued []*Account // those whose queue is not empty
}

// New returns the root of a tree. It can also serve alone, as a plain limit.
func New(name string, limitBytes int64) *Account {
	a := &Account{name: name, limits: Limits{Reserve: limitBytes, Max: limitBytes}, independent: true}
	a.tree = &tree{root: a}
	a.tree.caches.Store(new([]*Account))
	return a
}

// Child adds a permanent account below a. It fails if the reserves of a's children would exceed a's own.
func (a *Account) Child(name string, limits Limits) (*Account, error) {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	if left := a.limits.Reserve - a.reserved; limits.Reserve > left {
		return nil, fmt.Errorf("%s needs %d MiB, and only %d of the %d MiB for %s are left",
			name, (limits.Reserve+1<<20-1)>>20, left>>20, a.limits.Reserve>>20, a.name)
	}
	limits.Max = max(cmp.Or(limits.Max, a.limits.Max), limits.Reserve)
	child := &Account{name: name, limits: limits, parent: a, tree: a.tree, independent: limits.Reserve > 0}
	if !limits.ShareIdle {
		child.own = limits.Reserve
	}
	a.children = append(a.children, child)
	a.reserved += limits.Reserve
	a.emptyCommitted += child.own
	a.add(0, child.own)
	return child, nil
}

// Share returns a child account for one of many holders that come and go, such as a client. It has no
// reserve, and Usage does not list it. It needs no closing: once it is empty it can be dropped.
func (a *Account) Share(maxBytes int64) *Account {
	return &Account{name: a.name, limits: Limits{Max: maxBytes}, parent: a, tree: a.tree}
}

// Part is like Share, for one of a few fixed uses. Like an account with a reserve, it grants one request
// whenever it is empty, and so never depends on its siblings.
func (a *Account) Part(maxBytes int64) *Account {
	part := a.Share(maxBytes)
	part.independent = true
	return part
}

// MakeCache makes a the account of a cache. A cache may use idle reserves, and what it holds beyond its own
// reserve never makes another account wait. When the tree is over its limit, free is called on a goroutine of
// its own, and must drop about that many bytes.
//
// The owner must call MakeCache before it uses the account, and must neither call Grow nor give the account
// children.
func (a *Account) MakeCache(free func(bytes int64)) {
	if a.parent == nil {
		return // nothing else wants its memory
	}
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	a.free = free
	a.tree.caches.Store(new(append(slices.Clip(*a.tree.caches.Load()), a)))
}

// Used returns what the account and those below it hold.
func (a *Account) Used() int64 { return a.used.Load() }

// Max returns the account's maximum.
func (a *Account) Max() int64 { return a.limits.Max }

// Reserve returns the account's reserve.
func (a *Account) Reserve() int64 { return a.limits.Reserve }

// Room returns how many bytes TryGrow could take now, if no Grow were waiting. It is negative if the account
// is over its maximum, or is over its reserve while the accounts above it are over their limits.
func (a *Account) Room() int64 {
	if a.free != nil {
		used, root := a.Used(), a.tree.root
		return min(a.limits.Max-used, max(a.limits.Reserve-used, root.limits.Max-root.Used()))
	}
	committed := a.committed.Load()
	room := a.limits.Max - committed
	if a.parent == nil {
		return room
	}
	own := a.own - committed
	return min(room, max(own, max(own, 0)+a.parent.Room()))
}

// TryGrow takes n bytes and reports true if all of them fit now, and no Grow is waiting for the same memory.
func (a *Account) TryGrow(n int64) bool {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	if n > a.Room() || a.free == nil && a.blocker(n, nil) != nil {
		a.denials.Add(1)
		return false
	}
	a.add(n, n)
	return true
}

// Force takes n bytes whatever the limits, for memory that it is too late to refuse.
// A negative n gives bytes back.
func (a *Account) Force(n int64) {
	a.add(n, n)
	if n < 0 && a.tree.waiters.Load() > 0 {
		a.tree.mu.Lock()
		defer a.tree.mu.Unlock()
		a.tree.dispatch()
	}
}

// Shrink gives n bytes back.
func (a *Account) Shrink(n int64) { a.Force(-n) }

// Set records how much the account holds, for an owner that keeps its own count. Only one goroutine may call
// it.
func (a *Account) Set(bytes int64) { a.Force(bytes - a.Used()) }

// add changes the counts of a and of those above it.
func (a *Account) add(used, committed int64) {
	for x := a; x != nil; x = x.parent {
		x.used.Add(used)
		if x.free != nil {
			committed = 0
		} else if committed != 0 {
			committed = x.beyondReserve(x.committed.Add(committed)-committed, committed)
		}
	}
	if t := a.tree; used > 0 && t.root.Used() > t.root.limits.Max {
		t.freeCaches()
	}
}

// beyondReserve returns the part of a change that a's parent must count, when a.committed goes from before to
// before+n. The parent already counts a's own reserve.
func (a *Account) beyondReserve(before, n int64) int64 {
	return max(before+n, a.own) - max(before, a.own)
}

// freeCaches asks the caches to free what the tree holds beyond its limit. It does so on another goroutine,
// so that a caller of Grow or Force may hold any lock. Waiting would gain little, since the bytes are free
// only after the next garbage collection.
func (t *tree) freeCaches() {
	caches := *t.caches.Load()
	excess := func(c *Account) int64 { return min(t.root.Used()-t.root.limits.Max, c.Used()-c.limits.Reserve) }
	if !slices.ContainsFunc(caches, func(c *Account) bool { return excess(c) > 0 }) {
		return
	}
	if alreadyFreeing := t.freeing.Swap(true); alreadyFreeing {
		return
	}
	go func() {
		defer t.freeing.Store(false)
		for _, c := range caches {
			if n := excess(c); n > 0 {
				c.free(n)
			}
		}
	}()
}

// A Usage is the state of one account.
type Usage struct {
	Name               string
	Used, Reserve, Max int64
	// Denials counts the requests that were refused or had to wait.
	Denials int64
}

// Usage returns the state of each of a's children, in the order in which they were added.
func (a *Account) Usage() []Usage {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	all := make([]Usage, len(a.children))
	for i, c := range a.children {
		all[i] = Usage{c.name, c.Used(), c.limits.Reserve, c.limits.Max, c.denials.Load()}
	}
	return all
}
