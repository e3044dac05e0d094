package store

import "sync/atomic"

const columnPageCells = 256

// A column has a field for each of a segment's receipts, and takes memory only near those in which that is not zero.
// One goroutine at a time may set a new cell while others get the older ones.
type column[T comparable] []atomic.Pointer[[columnPageCells]T]

func newColumn[T comparable](cells int) column[T] {
	return make(column[T], (cells+columnPageCells-1)/columnPageCells)
}

func (c column[T]) get(i int) (value T) {
	if page := c[i/columnPageCells].Load(); page != nil {
		return page[i%columnPageCells]
	}
	return value
}

// set reports whether it has made a page.
func (c column[T]) set(i int, value T) (grew bool) {
	var zero T
	if value == zero {
		return false
	}
	page := &c[i/columnPageCells]
	if grew = page.Load() == nil; grew {
		page.Store(new([columnPageCells]T))
	}
	page.Load()[i%columnPageCells] = value
	return grew
}
