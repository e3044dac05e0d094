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
		w := g.ledger.at(writeID(id))
		since := func(at int64, done bool) time.Duration {
			if done && at != 0 {
				return time.Duration(at) - w.due
			}
			return now - w.due
		}
		lastWatcher = append(lastWatcher, since(w.delivered.Load(), w.waiting.Load() == 0))
		confirm, lag = append(confirm, since(w.confirmed.Load(), true)), append(lag, since(w.sent.Load(), true))
	}
	return Glance{Summarize(lastWatcher), Summarize(confirm), Summarize(lag)}
}
