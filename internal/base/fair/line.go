package fair

// A Line is requests that wait their turn, oldest first. The zero Line is empty.
//
// While it is crowded it is served from both ends by turns. A compare-and-set
// that has waited long on a busy key is sure to fail, and if its retry had to wait
// as long, failures would soon be all that an overloaded cluster produced. Nobody
// waits more than twice as long for this.
type Line[T any] struct {
	// Items may be reordered, shortened or lengthened in place.
	Items      []T
	space      []T // the memory through which Items slides
	tookNewest bool
}

// Len returns how many wait.
func (l *Line[T]) Len() int { return len(l.Items) }

// Push adds the newest.
func (l *Line[T]) Push(item T) {
	if old := l.Items; len(old) == cap(old) {
		if cap(l.space) <= 2*len(old) {
			l.space = make([]T, 0, 4*len(old)+1)
		}
		l.Items = append(l.space, old...)
		clear(old)
	}
	l.Items = append(l.Items, item)
}

func (l *Line[T]) servesNewest(crowded bool) bool { return crowded && !l.tookNewest }

// Peek returns what Pop would.
func (l *Line[T]) Peek(crowded bool) *T {
	if l.servesNewest(crowded) {
		return &l.Items[len(l.Items)-1]
	}
	return &l.Items[0]
}

// Pop takes the one whose turn it is.
func (l *Line[T]) Pop(crowded bool) (item T) {
	place := l.Peek(crowded)
	item, *place = *place, item
	if l.tookNewest = l.servesNewest(crowded); l.tookNewest {
		l.Items = l.Items[:len(l.Items)-1]
	} else {
		l.Items = l.Items[1:]
	}
	return item
}
