package load

import "time"

// A Mark is a place in the order in which writes began.
type Mark writeID

// Mark returns the present place.
func (g *Generator) Mark() Mark { return Mark(g.ledger.count.Load()) }

// A Glance is some writes while a run goes on. One that is unfinished counts with the time that it has taken so far.
type Glance struct{ LastWatcher, Confirm, Lag Latency }

// Glance looks at the writes that began between two marks.
func (g *Generator) Glance(from, to Mark) Glance {
	var lastWatcher, confirm, lag []time.Duration
	now := g.Now()
	for id := from + 1; id <= to; id++ {
		w, c, l := g.ledger.at(writeID(id)).timesSoFar(now)
		lastWatcher, confirm, lag = append(lastWatcher, w), append(confirm, c), append(lag, l)
	}
	return Glance{Summarize(lastWatcher), Summarize(confirm), Summarize(lag)}
}

// timesSoFar counts until now for whatever has yet to happen.
func (w *write) timesSoFar(now time.Duration) (lastWatcher, confirm, lag time.Duration) {
	since := func(done bool, at int64) time.Duration {
		if done && at != 0 {
			return time.Duration(at) - w.due
		}
		return now - w.due
	}
	return since(w.waiting.Load() == 0, w.delivered.Load()), since(true, w.confirmed.Load()), since(true, w.sent.Load())
}
