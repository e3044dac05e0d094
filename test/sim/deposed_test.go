package sim

import "testing"

// It may win again at once, and would then hold the same entries' chunks twice.
func TestADeposedLeaderLetsGoOfTheChunksThatHang(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		old.delayed = delayedPut{"chunks/", ages}
		w.finely("a chunk hangs", func() bool { return old.delayed.prefix == "" })
		old.process.pause()
		w.finely("another has won", func() bool { return w.holder() != old })
		w.expect(old.process.uploadingBytes() > 0, "the chunk still hangs")
		old.process.resume()
		w.runFor(300 * ms)
		w.expect(old.process.uploadingBytes() == 0, "it has let go of the chunk")
	})
}
