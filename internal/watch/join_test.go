package watch

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// The hub does not run, so that all of them arrive in one turn.
func TestACrowdThatHasMissedHalfASecondOfABusyClusterJoinsWithoutReplay(t *testing.T) {
	const missed = 3 * joinChangesMax
	node := historytest.Start(t, historytest.Options{})
	start := node.Revision() + 1
	for i := range missed {
		node.Put(machine(i%machines)+"health", "")
	}
	for crowd, wantLive := range map[int]int{1: 0, turnTasksMax: turnTasksMax} {
		hub := NewHub(node.History, Options{})
		hub.begin(node.Revision() + 1)
		var watchers []*watcher
		for range crowd {
			watchers = append(watchers, &watcher{Request: Request{Range: prefix(machine(len(watchers)))}, stream: hub.NewStream(), next: start})
		}
		first := watchers[0]
		if hub.place(watchers); len(hub.live.members) != wantLive || len(hub.replay.arrived) != crowd-wantLive {
			t.Errorf("of %d, %d are live and %d replay", crowd, len(hub.live.members), len(hub.replay.arrived))
		}
		events := 0
		for _, r := range first.stream.queue {
			events += len(r.Events)
		}
		if want := (missed + machines - 1) / machines; wantLive > 0 && events != want {
			t.Errorf("a watcher has %d events of %d", events, want)
		}
	}
}
