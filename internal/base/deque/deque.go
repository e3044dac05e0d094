// Package deque is a list that grows at its back and shrinks at either end, and never moves its items.
//
// A slice that is appended to and cut at its front is copied whole again and again. With
// a million items that stops its owner for tens of milliseconds.
package deque

const pageItems = 512

// A Deque is empty if it is zero.
type Deque[T any] struct {
	pages  []*[pageItems]T
	first  int // its place in the first page
	length int
}

// Len returns the number of items.
func (d *Deque[T]) Len() int { return d.length }

// At returns item i, counted from the front.
func (d *Deque[T]) At(i int) *T {
	if uint(i) >= uint(d.length) {
		panic("deque: index out of range")
	}
	at := uint(d.first + i)
	return &d.pages[at/pageItems][at%pageItems]
}

// Push adds an item at the back.
func (d *Deque[T]) Push(item T) {
	if d.first+d.length == len(d.pages)*pageItems {
		d.pages = append(d.pages, new([pageItems]T))
	}
	d.length++
	*d.At(d.length - 1) = item
}

// DropFront removes the first n items.
func (d *Deque[T]) DropFront(n int) {
	d.clear(0, n)
	d.first, d.length = d.first+n, d.length-n
	empty := d.first / pageItems
	clear(d.pages[:empty])
	d.pages, d.first = d.pages[empty:], d.first%pageItems
}

// Truncate removes all but the first n items.
func (d *Deque[T]) Truncate(n int) {
	d.clear(n, d.length)
	d.length = n
}

func (d *Deque[T]) clear(from, to int) {
	var zero T
	for i := from; i < to; i++ {
		*d.At(i) = zero
	}
}
