package wait

import "context"

// A Line lets goroutines go one at a time, in the order in which they came.
type Line struct{ first chan struct{} }

// NewLine returns an empty Line.
func NewLine() Line { return Line{make(chan struct{}, 1)} }

// Join returns once the caller is first, who must then Leave. It fails only if ctx ends.
func (l Line) Join(ctx context.Context) error {
	select {
	case l.first <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Leave makes the next one first.
func (l Line) Leave() { <-l.first }
