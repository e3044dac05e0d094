package replica

import "time"

// A line of up to shortLineMax is no overload, but a heavy client's turn: etcd lets as many wait.
const shortLineMax = 5000

// patience returns how long a write may stand in the leader's line. That is halved while the line is long for want of time to decide
// it. It is still longer than a full backlog lets a write stand.
func (r *Replica) patience() time.Duration {
	if r.waiting.len() > shortLineMax && r.mayDecide() {
		return r.BucketTimeout/4 + r.Heartbeat
	}
	return r.BucketTimeout / 2
}

// A line is requests that wait their turn, oldest first.
//
// While it is crowded it is served from both ends by turns. A compare-and-set
// that has waited long on a busy key is sure to fail, and if its retry had to wait
// as long, failures would soon be all that an overloaded cluster produced. Nobody
// waits more than twice as long for this.
type line[T any] struct {
	items      []T
	space      []T // the memory through which items slides
	newestNext bool
}

func (l *line[T]) len() int { return len(l.items) }

func (l *line[T]) push(item T) {
	if old := l.items; len(old) == cap(old) {
		if cap(l.space) <= 2*len(old) {
			l.space = make([]T, 0, 4*len(old)+1)
		}
		l.items = append(l.space, old...)
		clear(old)
	}
	l.items = append(l.items, item)
}

// servesNewest reports whether pop would take the newest.
func (l *line[T]) servesNewest(crowded bool) bool { return crowded && !l.newestNext }

// peek returns what pop would.
func (l *line[T]) peek(crowded bool) T {
	if l.servesNewest(crowded) {
		return l.items[len(l.items)-1]
	}
	return l.items[0]
}

func (l *line[T]) pop(crowded bool) T {
	if l.newestNext = l.servesNewest(crowded); !l.newestNext {
		return pop(&l.items)
	}
	var none T
	last := len(l.items) - 1
	item := l.items[last]
	l.items[last], l.items = none, l.items[:last]
	return item
}

func pop[T any](queue *[]T) T {
	var none T
	item := (*queue)[0]
	(*queue)[0], *queue = none, (*queue)[1:]
	return item
}
