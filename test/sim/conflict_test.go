package sim

import "testing"

// A store may do that to conditional puts, and those of an encrypted cluster are. Each copy is slow enough to get a second beside it.
func TestASlowChunkGoesUpThoughTheStoreRefusesCopiesThatOverlap(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap, p.valueBytes = 50*ms, 8<<10
	tell(t, p, func(w *world) {
		setWeather(weather{collidingChunks: 4 * second}, w.nodes...)
		w.runFor(2 * second)
		w.idle = true
		for shown, end := w.shown, w.now+40*second; w.head.Tip.Index < shown; w.runFor(100 * ms) {
			w.expect(w.now < end, "the writes are flushed")
		}
		w.expect(w.collisions > 0, "copies have collided")
		w.clearWeather()
		w.idle = false
	})
}
