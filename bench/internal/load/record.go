package load

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A Record is the writes and reads that were due between two times.
type Record struct {
	From, To time.Duration
	writes   []*write // in the order that they were due
	reads    []readSample
	failures int64
	settings workload.Key
}

type readSample struct{ due, took time.Duration }

// Latency summarises some durations, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms", l.P50, l.P99, l.P999, l.Max)
}

// Summarize sorts durations, and returns their exact percentiles.
func Summarize(durations []time.Duration) Latency {
	if len(durations) == 0 {
		return Latency{}
	}
	slices.Sort(durations)
	at := func(q float64) float64 {
		return float64(durations[int(math.Ceil(q*float64(len(durations))))-1].Microseconds()) / 1000
	}
	return Latency{len(durations), at(0.5), at(0.99), at(0.999), at(1)}
}

// A Summary's latencies all run from when a request was due.
type Summary struct {
	Seconds float64 `json:"seconds"`
	// Rate is the writes confirmed within the record's time, per second.
	Rate        float64 `json:"writes_per_second"`
	LastWatcher Latency `json:"last_watcher"`
	// Broadcast is LastWatcher for only the writes that every connection watches.
	Broadcast Latency `json:"broadcast"`
	Confirm   Latency `json:"confirm"`
	Read      Latency `json:"read"`
	// Lag ends when the generator began to send a write.
	Lag Latency `json:"generator_lag"`
	// Conflicts counts compares that failed and were tried again.
	Conflicts int `json:"conflicts"`
	// Failures counts errors and broken streams, in the whole run that the record is from.
	Failures int64 `json:"failures"`
}

// Between returns the part of the record that was due from one time to another.
func (r *Record) Between(from, to time.Duration) *Record {
	index := func(t time.Duration) int {
		return sort.Search(len(r.writes), func(i int) bool { return r.writes[i].due >= t })
	}
	return &Record{from, to, r.writes[index(from):index(to)], r.reads, r.failures, r.settings}
}

// Where returns the record with only those writes whose due times pass a test.
func (r *Record) Where(keep func(due time.Duration) bool) *Record {
	kept := *r
	kept.writes = slices.DeleteFunc(slices.Clone(r.writes), func(w *write) bool { return !keep(w.due) })
	return &kept
}

// BetweenBroadcasts returns the record without the writes that were under way together with a broadcast.
// The generator reads that from every connection, so those writes wait for the generator too.
func (r *Record) BetweenBroadcasts() *Record {
	end := func(w *write) time.Duration { return time.Duration(max(w.confirmed.Load(), w.delivered.Load())) }
	broadcasts := slices.DeleteFunc(slices.Clone(r.writes), func(w *write) bool { return w.key != r.settings })
	kept := *r
	kept.writes = slices.DeleteFunc(slices.Clone(r.writes), func(w *write) bool {
		for len(broadcasts) > 0 && end(broadcasts[0]) < w.due {
			broadcasts = broadcasts[1:]
		}
		return len(broadcasts) > 0 && broadcasts[0].due <= end(w)
	})
	return &kept
}

// Summary returns the record's figures.
func (r *Record) Summary() Summary {
	s := Summary{Seconds: (r.To - r.From).Seconds(), Failures: r.failures}
	var lastWatcher, broadcast, confirm, lag, reads []time.Duration
	for _, w := range r.writes {
		confirmed := time.Duration(w.confirmed.Load())
		confirm, lag = append(confirm, confirmed-w.due), append(lag, time.Duration(w.sent.Load())-w.due)
		if delivered := time.Duration(w.delivered.Load()); delivered != 0 {
			lastWatcher = append(lastWatcher, delivered-w.due)
			if w.key == r.settings {
				broadcast = append(broadcast, delivered-w.due)
			}
		}
		if confirmed <= r.To {
			s.Rate += 1 / s.Seconds
		}
		s.Conflicts += int(w.attempts - 1)
	}
	for _, read := range r.reads {
		if r.From <= read.due && read.due < r.To {
			reads = append(reads, read.took)
		}
	}
	s.LastWatcher, s.Confirm, s.Lag, s.Read = Summarize(lastWatcher), Summarize(confirm), Summarize(lag), Summarize(reads)
	s.Broadcast = Summarize(broadcast)
	return s
}

// A Moment is the p99 of the writes that were due in one step of a timeline.
type Moment struct {
	Seconds     float64 `json:"seconds"`
	LastWatcher float64 `json:"last_watcher_p99_ms"`
	Confirm     float64 `json:"confirm_p99_ms"`
}

// Timeline cuts the record into steps, with times counted from origin.
func (r *Record) Timeline(origin, step time.Duration) (timeline []Moment) {
	for t := origin - (origin-r.From)/step*step; t+step <= r.To; t += step {
		if s := r.Between(t, t+step).Summary(); s.Confirm.Count > 0 {
			timeline = append(timeline, Moment{(t - origin).Seconds(), s.LastWatcher.P99, s.Confirm.P99})
		}
	}
	return timeline
}

// LongestGap returns the longest time between two confirmations.
func (r *Record) LongestGap() time.Duration {
	from, to := r.LongestSilence(math.MaxInt64)
	return to - from
}

// LongestSilence returns the start and the end of the longest gap that began before a time.
func (r *Record) LongestSilence(before time.Duration) (from, to time.Duration) {
	var times []time.Duration
	for _, w := range r.writes {
		times = append(times, time.Duration(w.confirmed.Load()))
	}
	slices.Sort(times)
	for i := 1; i < len(times) && times[i-1] < before; i++ {
		if times[i]-times[i-1] > to-from {
			from, to = times[i-1], times[i]
		}
	}
	return from, to
}
