// Package sim runs whole clusters of the shipped replica, protocol, store, log and
// archive on a fake network, disk, bucket and clock. Everything that happens
// follows from one seed, so any failure can be replayed, with a trace:
//
//	go test ./test/sim -run TestSeeds -seed N
//
// A seed draws a plan (plan.go), under which clients work (clients.go) while
// faults strike (faults.go). Then the faults end, and the cluster must mend by
// itself (run.go). The promises are checked all along (history.go, clients.go,
// bucket.go). process.go stands in for package node, network.go for peer, and
// values.go for history.
//
// docs/design/testing.md says what is modelled, and what is not.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"
)

const (
	ms     = time.Millisecond
	second = time.Second

	// eventsMax ends a run that spins.
	eventsMax = 20_000_000
)

// A world is one run. Only one goroutine or coroutine of it runs at a time.
type world struct {
	layersMet
	computed  int           // the jobs that have begun beside the steps
	loads     int           // and the loads of values for writes
	loadsHang time.Duration // until then

	plan
	dice
	now    time.Duration // true time, which no process can read
	events eventQueue
	trace  io.Writer // or nil

	nodes   []*node
	running *task
	network
	storage
	history
	branches
	heirs
	clients
	faults
}

func newWorld(p plan, d dice, trace io.Writer) *world {
	w := &world{plan: p, dice: d.fork("script"), trace: trace}
	w.arrivals = d.fork("clients")
	w.openNetwork(d.fork("network"))
	w.openStorage()
	w.openHistory()
	for i := range p.nodeCount {
		w.nodes = append(w.nodes, newNode(w, i, d.fork("node", i)))
	}
	w.every(watchdogInterval, w.watchStreams)
	w.every(valuesInterval, w.checkValuesOfOne)
	if p.heartbeats {
		w.every(heartbeatInterval, w.passHeartbeats)
	}
	if p.memoryBytes > 0 {
		w.every(max(memoryInterval, w.memoryCheckGap), w.checkMemory)
	}
	return w
}

// A violation is a broken promise, or a cluster that does not mend.
type violation string

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// play runs a script, and returns the first violation or panic.
func (w *world) play(script func(*world)) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", w.now.Round(ms), r)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now.Round(ms), r, debug.Stack())
		}
		for _, n := range w.nodes {
			if n.process != nil {
				n.process.end()
			}
		}
	}()
	w.say("", "%+v", w.plan)
	script(w)
	return nil
}

func (w *world) after(d time.Duration, do func()) { w.events.push(w.now+d, do) }

func (w *world) every(d time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		w.after(d, again)
	}
	w.after(d, again)
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.events.heap[0].at <= end {
		e := w.events.pop()
		w.now = e.at
		e.do()
		if w.events.pushed > eventsMax {
			w.fail("the run spins")
		}
	}
	w.now = end
}

// await runs until lacking returns "", and fails if that takes longer than limit.
func (w *world) await(limit time.Duration, lacking func() string) {
	for end := w.now + limit; lacking() != ""; w.runFor(50 * ms) {
		if w.now > end {
			w.fail("no progress in %v: %s%s", limit, lacking(), w.describe())
		}
	}
}

func (w *world) describe() string {
	var b strings.Builder
	fmt.Fprintf(&b, "\n\thead: %s", describeHead(&w.head))
	for _, p := range w.processes() {
		s := p.replica.Status()
		fmt.Fprintf(&b, "\n\t%v: %+v %v last=%v committed=%d waiting=%q followers=%v", p.self, s.Route, s.Standing, s.Last, s.Committed, s.WaitingFor, s.Followers)
	}
	return b.String()
}

// say adds a line to the trace. It must never draw on the dice.
func (w *world) say(who, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %-2s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// logger returns one that writes to the trace.
func (w *world) logger(who string) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceLines{w, who}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type traceLines struct {
	*world
	who string
}

func (t traceLines) Write(line []byte) (int, error) {
	t.say(t.who, "%s", strings.TrimPrefix(strings.TrimSpace(string(line)), "msg="))
	return len(line), nil
}

// An eventQueue is a heap, in which events of one instant keep their order.
// container/heap would allocate for each.
type eventQueue struct {
	heap   []event
	pushed int
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.serial < f.serial }

func (q *eventQueue) push(at time.Duration, do func()) {
	q.pushed++
	q.heap = append(q.heap, event{at, q.pushed, do})
	for h, i := q.heap, len(q.heap)-1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (q *eventQueue) pop() event {
	first, n := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap = q.heap[n], q.heap[:n]
	for h, i, child := q.heap, 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	return first
}
