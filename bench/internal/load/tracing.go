package load

import (
	"time"

	"github.com/cairn-kv/cairn/bench/internal/trace"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const traceInterval = 100 * time.Millisecond

// Note adds some time on the generator's clock to its trace.
func (g *Generator) Note(name string, from, to, gap time.Duration) {
	g.Trace.Write(trace.Line{Spell: &trace.Spell{Name: name, From: g.began.Add(from), To: g.began.Add(to), Gap: gap}})
}

// traceWrites records each second once its writes have finished, and all the rest when the generator ends.
func (g *Generator) traceWrites() {
	var second trace.Second
	flush := func(next int64) {
		if second.Confirm != nil {
			g.Trace.Write(trace.Line{Second: &second})
		}
		second = trace.Second{Unix: next}
	}
	defer flush(0)
	for traced, ended := writeID(0), false; !ended; {
		ended = wait.Sleep(g.ctx, traceInterval) != nil
		for now := g.Now(); traced < g.ledger.count.Load(); traced++ {
			w := g.ledger.at(traced + 1)
			unfinished := w.confirmed.Load() == 0 || w.waiting.Load() > 0
			if unfinished && !ended {
				break
			}
			if unix := g.began.Add(w.due).Unix(); unix != second.Unix {
				flush(unix)
			}
			lastWatcher, confirm, lag := w.timesSoFar(now)
			second.Confirm.Add(confirm)
			second.Lag.Add(lag)
			if w.delivered.Load() != 0 || w.waiting.Load() > 0 {
				second.LastWatcher.Add(lastWatcher)
			}
			if unfinished {
				second.Unfinished++
			}
		}
	}
}
