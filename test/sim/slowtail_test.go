package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

// TestATakeoverEndsHoweverLongTheChunksTakeToRead allows for two reads of the head, which most winners do without.
// This is its slow link with a fixed limit. The third seed shows an open bug, and has the next test to itself.
func TestATakeoverOverASlowLinkEndsWithinThreeLeases(t *testing.T) {
	if hurried() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	tellOfATakeoverOverASlowLink(t, 1, 2, 4, 5, 6, 7, 8, 9, 10)
}

// A read of the head is under way as the winner bids. It is not cancelled, and takes its share of the link.
func TestATakeoverOverASlowLinkIsNotHeldUpByAReadFromBeforeTheBid(t *testing.T) {
	known.SlowBug(t, "tail-1", "not so: the takeover has ended")
	tellOfATakeoverOverASlowLink(t, 3)
}

func tellOfATakeoverOverASlowLink(t *testing.T, seeds ...uint64) {
	p := tailPlan()
	p.config.ChunkBytes, p.valueBytes, p.requestGap = 4<<10, 4<<10, 10*ms
	for _, seed := range seeds {
		err := newWorld(p, newDice(seed), nil).play(func(w *world) {
			w.startClients()
			for _, n := range w.nodes {
				n.start()
			}
			w.awaitHealth()
			w.runFor(w.about(2 * second))
			back := w.hideLastChunks(48, cutOff)
			for _, n := range w.nodes {
				n.downlink.bytesPerSecond = 10 << 10
			}
			deadline := w.now + 3*w.config.Lease + second
			back()
			w.expect(w.now <= deadline, "the takeover has ended within three leases and a second")
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
