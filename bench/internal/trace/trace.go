// Package trace records a run on many machines as it goes, in a file for each process, so that
// what happened is known however the run ends. Times are the wall clock's, which the machines must share.
package trace

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// A Line has one of its fields.
type Line struct {
	Second  *Second `json:",omitempty"`
	Spell   *Spell  `json:",omitempty"`
	Sample  *Sample `json:",omitempty"`
	Verdict string  `json:",omitempty"` // of a generator's checks, when it ends
}

// A Second is the writes that were due in it. One that never finished counts with the time that it had taken.
type Second struct {
	Unix                      int64
	LastWatcher, Confirm, Lag Histogram
	Unfinished                int `json:",omitempty"`
}

// Add counts another's writes too.
func (s *Second) Add(other *Second) {
	s.LastWatcher.Merge(other.LastWatcher)
	s.Confirm.Merge(other.Confirm)
	s.Lag.Merge(other.Lag)
	s.Unfinished += other.Unfinished
}

// A Spell is some time that deserves figures of its own.
type Spell struct {
	Name     string
	From, To time.Time
	Gap      time.Duration `json:",omitempty"` // between confirmations, at a takeover
}

// A Sample has a machine's counters and its node's metrics, by name.
type Sample struct {
	At     time.Time
	Values map[string]float64
}

// growth is how much each of a histogram's buckets is wider than the last.
const growth = 1.02

// A Histogram counts durations by the power of growth, in microseconds, that they round up to. Its zero value is empty.
type Histogram map[int]int

// Add counts a duration.
func (h *Histogram) Add(d time.Duration) {
	h.add(int(math.Ceil(math.Log(float64(max(d.Microseconds(), 1)))/math.Log(growth))), 1)
}

func (h *Histogram) add(bucket, count int) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += count
}

// Merge counts another's durations too.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h.add(bucket, count)
	}
}

// Count returns how many durations there are.
func (h Histogram) Count() (sum int) {
	for _, count := range h {
		sum += count
	}
	return sum
}

// Milliseconds returns a quantile, which is at most 2% too high, or 0 if there are no durations.
func (h Histogram) Milliseconds(quantile float64) float64 {
	left := int(math.Ceil(quantile * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if left -= h[bucket]; left <= 0 {
			return math.Pow(growth, float64(bucket)) / 1000
		}
	}
	return 0
}

// A Writer is safe for concurrent use. A nil one discards its lines.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create returns a writer, which is nil if path is empty.
func Create(path string) (*Writer, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	return &Writer{file: file}, err
}

// Write adds a line. Close reports the first that failed.
func (w *Writer) Write(l Line) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(l)
	}
}

// Close ends the file.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	if err := w.file.Close(); w.err == nil {
		return err
	}
	return w.err
}

// A File is what one process recorded.
type File struct {
	Path    string
	Seconds []*Second
	Spells  []Spell
	Samples []*Sample
	Verdict string
}

// Read ignores a last line that was cut short.
func Read(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	f := &File{Path: path}
	for lines := json.NewDecoder(bufio.NewReader(file)); ; {
		var l Line
		switch err := lines.Decode(&l); {
		case err == io.EOF || err == io.ErrUnexpectedEOF:
			return f, nil
		case err != nil:
			return nil, fmt.Errorf("%s is no trace: %w", path, err)
		case l.Second != nil:
			f.Seconds = append(f.Seconds, l.Second)
		case l.Spell != nil:
			f.Spells = append(f.Spells, *l.Spell)
		case l.Sample != nil:
			f.Samples = append(f.Samples, l.Sample)
		default:
			f.Verdict = l.Verdict
		}
	}
}
