package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A recovery may have been made and undone meanwhile. Only the count shows that its head is now an older one.
func TestALeaderTellsOfEachLapse(t *testing.T) {
	for name, lapse := range map[string]func(w *world){
		"all are paused": func(w *world) {
			for _, n := range w.nodes {
				n.process.pause()
			}
			w.runFor(2 * w.config.Lease)
			for _, n := range w.nodes {
				n.process.resume()
			}
		},
		"a put lands late, and in time to renew the lease": func(w *world) {
			leader, counter := w.holder(), w.head.Counter
			leader.delayed = delayedPut{"head", w.config.Lease * 5 / 6}
			w.until("the put is on its way", func() bool { return leader.delayed.prefix == "" })
			for _, n := range w.nodes {
				n.weather.refusesPuts = true
			}
			w.until("it lands", func() bool { return w.head.Counter > counter })
			w.clearWeather()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, unflushedPlan(), func(w *world) {
				w.runFor(4 * w.config.Lease) // by which time records are seldom refreshed
				w.afterRenewal()
				before := w.head
				w.expect(before.Lapses == 0, "a healthy leader tells of no lapse")
				lapse(w)
				w.until("a head tells of the lapse, or of a new epoch", func() bool { return w.head.Lapses > 0 || w.head.Epoch > before.Epoch })
				w.runFor(second)
				records, err := w.auditor().CurrentNodes(context.Background(), before.Cluster)
				w.expect(err == nil && slices.ContainsFunc(records, func(n head.Node) bool { return n.Seen.Lapses > 0 || n.Seen.Epoch > before.Epoch }), "so does a record")
			})
		})
	}
}
