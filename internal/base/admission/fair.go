package admission

import "container/heap"

// A flow is a node in the tree of the work that waits at one level. Below the root are the clients, below
// each client the parts of Config.CallerOf, and at the leaves the waiting requests, called waiters. A flow
// exists only while there are waiters below it.
//
// Each flow chooses among its children by self-clocked fair queueing. It has a virtual clock. A child is due
// at the clock's time plus the child's cost, the child that is due first is served, and the clock then moves
// to that time. So the children get equal amounts of work however much they ask for, and a cheap request goes
// ahead of costly ones without starving them.
type flow struct {
	parent *flow
	key    any   // in the parent's children
	due    int64 // on the parent's clock
	order  int64 // breaks ties
	index  int   // in the parent's queue

	clock    int64
	arrivals int64
	children map[any]*flow
	queue    flowHeap

	// Only a waiter has these.
	cost, seats int64
	seated      chan struct{}
}

// longQueueWaiters is the length of one connection's queue from which every second new request goes to its
// front. A compare-and-set that has waited long on a busy key is sure to fail. If its retry waited just as
// long, an overloaded cluster would soon produce nothing but failures.
const longQueueWaiters = 256

// add puts a waiter in the tree below f, and creates the flows on its path that are missing.
func (f *flow) add(path []any, waiter *flow) {
	for _, key := range path {
		child := f.children[key]
		if child == nil {
			child = &flow{key: key, children: map[any]*flow{}}
			f.children[key] = child
			f.push(child, waiter.cost)
		}
		f = child
	}
	if len(f.queue) >= longQueueWaiters && f.arrivals%2 == 0 {
		f.push(waiter, 0)
	} else {
		f.push(waiter, waiter.cost)
	}
}

func (f *flow) push(child *flow, cost int64) {
	f.arrivals++
	child.parent = f
	child.due = f.clock + cost
	child.order = f.arrivals
	heap.Push(&f.queue, child)
}

// next removes and returns the waiter that is to be served next. There must be one.
func (f *flow) next() *flow {
	for len(f.queue) > 0 {
		f.clock = max(f.clock, f.queue[0].due) // a refund can make a child overdue
		f = f.queue[0]
	}
	f.charge(f.cost)
	f.remove()
	return f
}

// charge postpones by cost each flow above the waiter f that is still in the tree.
func (f *flow) charge(cost int64) {
	for above := f.parent; above.parent != nil; above = above.parent {
		if len(above.queue) > 0 {
			above.due += cost
			heap.Fix(&above.parent.queue, above.index)
		}
	}
}

// remove takes a waiter out of the tree, with the flows that it leaves empty.
func (f *flow) remove() {
	for ; f.parent != nil && len(f.queue) == 0; f = f.parent {
		heap.Remove(&f.parent.queue, f.index)
		delete(f.parent.children, f.key)
	}
}

type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].order < h[j].order
}

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *flowHeap) Push(f any) {
	f.(*flow).index = len(*h)
	*h = append(*h, f.(*flow))
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
