package background

import (
	"testing"
	"time"
)

// BenchmarkWork shows what yielding costs. Run it beside busy loops too.
func BenchmarkWork(b *testing.B) {
	const stepsPerPiece = 200_000 // about a fifth of a millisecond
	for name, between := range map[string]func(){"never": func() {}, "always": yield, "Yield": Yield} {
		b.Run(name, func(b *testing.B) {
			for x := uint64(time.Now().UnixNano()); b.Loop(); between() {
				for range stepsPerPiece {
					x = x*x + 1
				}
			}
		})
	}
}
