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

// JoinUnless is Join, but gives up its place and reports false if stop is closed first.
func (l Line) JoinUnless(ctx context.Context, stop <-chan struct{}) (first bool, _ error) {
	select {
	case l.first <- struct{}{}:
		return true, nil
	case <-stop:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// Leave makes the next one first.
func (l Line) Leave() { <-l.first }
