package replica

// A writeQueue holds waiting writes, oldest first.
//
// While it is congested, it serves the oldest and the newest request alternately. A
// compare-and-set that has waited long on a busy key is sure to fail. If its retry had to wait as
// long, an overloaded cluster would soon produce nothing but failures. Alternating at most doubles
// any request's wait.
type writeQueue[T any] struct {
	items      []T
	tookNewest bool // the last pop took from the back
}

func (q *writeQueue[T]) len() int { return len(q.items) }

func (q *writeQueue[T]) push(item T) { q.items = append(q.items, item) }

func (q *writeQueue[T]) pop(congested bool) T {
	q.tookNewest = congested && !q.tookNewest
	if !q.tookNewest {
		return pop(&q.items)
	}
	var none T
	last := len(q.items) - 1
	item := q.items[last]
	q.items[last] = none
	q.items = q.items[:last]
	return item
}

// next returns the items that the next n pops would take, as one slice from each end of the queue.
func (q *writeQueue[T]) next(n int, congested bool) [2][]T {
	n = min(n, len(q.items))
	if !congested {
		return [2][]T{q.items[:n]}
	}
	return [2][]T{q.items[:n-n/2], q.items[len(q.items)-n/2:]}
}

// pop removes and returns a slice's first item. It clears the slot so that the item can be
// collected.
func pop[T any](queue *[]T) T {
	var none T
	item := (*queue)[0]
	(*queue)[0] = none
	*queue = (*queue)[1:]
	return item
}
