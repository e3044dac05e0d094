package replica

import (
	"iter"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A stagedLog is the entries that have been applied and not published, with a state for each series of them: see store.Stock.
type stagedLog struct {
	records []entry.Record
	series  []series
}

type series struct {
	state  *store.State // after its last record
	length int
}

// newest returns the state after the last entry, or nil if there is none.
func (l *stagedLog) newest() *store.State {
	if len(l.series) == 0 {
		return nil
	}
	return l.series[len(l.series)-1].state
}

func (l *stagedLog) add(state *store.State, record entry.Record) {
	if l.records = append(l.records, record); state == l.newest() {
		l.series[len(l.series)-1].length++
	} else {
		l.series = append(l.series, series{state, 1})
	}
}

// cut makes a series end after the first n records, and returns how many series those then are.
func (l *stagedLog) cut(n int) (count int) {
	for start := 0; start < n; count++ {
		s := l.series[count]
		if head := n - start; head < s.length {
			l.series[count].length -= head
			l.series = slices.Insert(l.series, count, series{s.state.Before(l.records[start:start+s.length], head), head})
		}
		start += s.length
	}
	return count
}

// truncate keeps the first n records.
func (l *stagedLog) truncate(n int) {
	count := l.cut(n)
	l.records, l.series = slices.Delete(l.records, n, len(l.records)), slices.Delete(l.series, count, len(l.series))
}

// take passes show the first n records, in parts that are still in the processor's cache when it has seen them, and drops them.
func (l *stagedLog) take(n int, show func(part stagedLog)) {
	const partMin = 128
	count := l.cut(n)
	for records, series := l.records[:n], l.series[:count]; len(series) > 0; {
		length, i := 0, 0
		for ; i < len(series) && length < partMin; i++ {
			length += series[i].length
		}
		show(stagedLog{records[:length], series[:i]})
		records, series = records[length:], series[i:]
	}
	l.records, l.series = dropFront(l.records, n), dropFront(l.series, count)
}

func dropFront[T any](items []T, n int) []T {
	if len(items) <= 4*n { // then moving the rest costs less than new memory would
		return slices.Delete(items, 0, n)
	}
	clear(items[:n])
	return items[n:]
}

// all yields each series' state and records.
func (l stagedLog) all() iter.Seq2[*store.State, []entry.Record] {
	return func(yield func(*store.State, []entry.Record) bool) {
		rest := l.records
		for _, s := range l.series {
			if !yield(s.state, rest[:s.length:s.length]) {
				return
			}
			rest = rest[s.length:]
		}
	}
}
