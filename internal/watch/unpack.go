package watch

import (
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A packed value is unpacked straight into its event, so a node unpacks only what its watchers want. An event
// is first encoded with a gap, and a plan's gaps are filled together, before any of its events is offered.

const (
	// helperBytes take about 50 µs to unpack, which is worth another core's waking.
	helperBytes = 32 << 10
	// liveHelpersMax cores help the hub. A pass needs none, since its plans are made side by side.
	liveHelpersMax = 3
)

// A gap is a packed value, and the places that wait for it: in one or both of its change's events.
type gap struct {
	kv      *entry.KeyValue
	places  [2]place
	scratch Event // has the packed bytes, or is nil
	failed  bool
}

type place struct {
	event Event
	room  []byte
}

// gaps are those of some events that nobody else has seen.
type gaps struct {
	list  []gap
	bytes int
}

// add notes room for kv's value in e. There is none unless that is packed.
func (g *gaps) add(kv *entry.KeyValue, e Event, room []byte) {
	if room == nil {
		return
	}
	for i := max(0, len(g.list)-2); i < len(g.list); i++ {
		if other := &g.list[i]; other.kv == kv && other.places[1].event == nil {
			other.places[1] = place{e, room}
			return
		}
	}
	g.list, g.bytes = append(g.list, gap{kv: kv, places: [2]place{{e, room}}}), g.bytes+len(room)
}

// keep takes over a holder of scratch, which has kv's bytes, for as long as those are needed.
func (g *gaps) keep(kv *entry.KeyValue, scratch Event) {
	if last := len(g.list) - 1; last >= 0 && g.list[last].kv == kv {
		g.list[last].scratch = scratch
	} else {
		scratch.drop(1)
	}
}

// fill fills them all, with the help of up to so many other goroutines, and empties g.
func (g *gaps) fill(helpersMax int) {
	if helpers := min(helpersMax, g.bytes/helperBytes-1, len(g.list)-1); helpers > 0 {
		fillSideBySide(g.list, helpers)
	} else {
		for i := range g.list {
			g.list[i].fill()
		}
	}
	for i := range g.list {
		g.list[i].finish()
	}
	clear(g.list)
	g.list, g.bytes = g.list[:0], 0
}

// fillSideBySide waits for the gaps, and not for the helpers. One that gets a core too late finds nothing to do.
func fillSideBySide(list []gap, helpers int) {
	var taken atomic.Int64
	var unfilled sync.WaitGroup
	unfilled.Add(len(list))
	work := func() {
		for i := taken.Add(1) - 1; i < int64(len(list)); i = taken.Add(1) - 1 {
			list[i].fill()
			unfilled.Done()
		}
	}
	for range helpers {
		go work()
	}
	work()
	unfilled.Wait()
}

func (g *gap) fill() {
	plain, err := g.kv.Value.AppendPlain(g.places[0].room[:0])
	copy(g.places[1].room, plain)
	g.failed = err != nil
}

// finish has the events of a value that cannot be unpacked refer to it. A stream
// then fails to load that before it sends any of the response, and ends the watch.
func (g *gap) finish() {
	for _, p := range g.places {
		if g.failed && p.event != nil {
			p.event.previous = g.kv.Clone()
		}
	}
	if g.scratch != nil {
		g.scratch.drop(1)
	}
}
