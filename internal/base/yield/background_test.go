package yield

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestYieldReturnsThoughNoProcessorIsEverIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	var hog, workers sync.WaitGroup
	hog.Go(func() {
		for !done.Load() {
			runtime.Gosched()
		}
	})
	for range 4 {
		workers.Go(func() {
			for range 20 {
				nextPoll.Store(0)
				Yield()
			}
		})
	}
	workers.Wait()
	done.Store(true)
	hog.Wait()
}

// BenchmarkWork shows what yielding costs. Run it beside busy loops too.
func BenchmarkWork(b *testing.B) {
	const stepsPerPiece = 200_000 // about a fifth of a millisecond
	for name, between := range map[string]func(){"never": func() {}, "always": yield, "guarded": yieldCore, "Yield": Yield} {
		b.Run(name, func(b *testing.B) {
			for x := uint64(time.Now().UnixNano()); b.Loop(); between() {
				for range stepsPerPiece {
					x = x*x + 1
				}
			}
		})
	}
}
