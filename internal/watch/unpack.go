package watch

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A packed value is unpacked straight into its event, so a node unpacks only what its watchers want. An event is encoded and
// queued with a gap, which its first sender fills. Those work side by side, where one goroutine would fall behind 30,000
// writes a second. See journal/1071-watchers-at-the-target.md.

// unfilledStreams is how many times Options.StreamBytes a group leaves to senders. A gap keeps its record alive, and no outbox is charged for that.
const unfilledStreams = 8

// A gap is a packed value, and the places that wait for it: in one or both of its change's events. It holds those until it is filled.
type gap struct {
	bytes  int64
	once   sync.Once
	filled atomic.Bool
	err    error

	kv      *entry.KeyValue
	places  [2]place
	scratch Event // has the packed bytes, or is nil
}

type place struct {
	event Event
	room  []byte
}

// fill returns once the gap is filled, by this goroutine or another.
func (g *gap) fill() error {
	if g == nil {
		return nil
	}
	g.once.Do(func() {
		var plain []byte
		plain, g.err = g.kv.Value.AppendPlain(g.places[0].room[:0])
		copy(g.places[1].room, plain)
		for _, e := range [...]Event{g.places[0].event, g.places[1].event, g.scratch} {
			if e != nil {
				e.drop(1)
			}
		}
		g.kv, g.places, g.scratch = nil, [2]place{}, nil
		g.filled.Store(true)
	})
	return g.err
}

// fillGaps comes before r is sent. If it fails, r must not be.
func (r *Response) fillGaps() error {
	for _, e := range r.Events {
		if err := cmp.Or(e.gaps[0].fill(), e.gaps[1].fill()); err != nil {
			return err
		}
	}
	return nil
}

// gaps are those of some events that nobody else has seen.
type gaps struct{ list []*gap }

// add notes room for kv's value in e, and returns its gap. There is none unless that is packed.
func (g *gaps) add(kv *entry.KeyValue, e Event, room []byte) *gap {
	if room == nil {
		return nil
	}
	e.holders.Add(1)
	for _, other := range g.list[max(0, len(g.list)-2):] {
		if other.kv == kv && other.places[1].event == nil {
			other.places[1] = place{e, room}
			return other
		}
	}
	added := &gap{bytes: int64(len(room)), kv: kv, places: [2]place{{e, room}}}
	g.list = append(g.list, added)
	return added
}

// keep takes over a holder of scratch, which has kv's bytes, for as long as those are needed.
func (g *gaps) keep(kv *entry.KeyValue, scratch Event) {
	if last := len(g.list) - 1; last >= 0 && g.list[last].kv == kv {
		g.list[last].scratch = scratch
	} else {
		scratch.drop(1)
	}
}

// fill fills them all, and empties g. A failure is left for the senders to find.
func (g *gaps) fill() {
	for _, each := range g.list {
		_ = each.fill()
	}
	g.forget()
}

func (g *gaps) forget() {
	clear(g.list)
	g.list = g.list[:0]
}

// unfilled has the gaps that a group has left to senders, oldest first.
type unfilled struct {
	gaps  deque.Deque[*gap]
	bytes int64
}

// add takes over those of a plan.
func (u *unfilled) add(g *gaps) {
	for _, each := range g.list {
		u.gaps.Push(each)
		u.bytes += each.bytes
	}
	g.forget()
}

// trim forgets the first that are filled, and fills those that are beyond bytesMax.
func (u *unfilled) trim(bytesMax int64) {
	for u.gaps.Len() > 0 && (u.bytes > bytesMax || (*u.gaps.At(0)).filled.Load()) {
		first := *u.gaps.At(0)
		_ = first.fill()
		u.gaps.DropFront(1)
		u.bytes -= first.bytes
	}
}
