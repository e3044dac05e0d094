package activity

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// slowLogInterval is the least time between two reports of slow calls.
const slowLogInterval = 5 * time.Second

// A SlowCall is a call that has taken long. It has no value, and cannot be given one.
type SlowCall struct {
	Method, Caller, Outcome     string
	Keys                        string // see RangeText
	RequestBytes, ResponseBytes int
	// Took is the whole time. What the other four leave of it was this node's own work.
	Took, Queue, Quorum, Bucket, Sending time.Duration
}

func (c *SlowCall) bytes() int { return c.RequestBytes + c.ResponseBytes }

// RangeText describes a range of keys, in a form that is safe to show.
func RangeText(r entry.KeyRange) string {
	name, single := nameOf(r)
	text := Text(string(name[:min(len(name), nameBytesMax)]))
	if single {
		return text
	}
	return "under " + text
}

// A SlowLog reports slow calls at a limited rate. When one caller slows down thousands, the first slow
// calls to end are mostly its victims'. So of each interval the log has the slowest call and the largest.
type SlowLog struct {
	noted chan struct{}

	mu               sync.Mutex // guards the rest
	count            int
	slowest, largest *SlowCall
}

// NewSlowLog returns a log that is ready for Run.
func NewSlowLog() *SlowLog { return &SlowLog{noted: make(chan struct{}, 1)} }

// Note counts a slow call. It calls describe only if that may be reported, and does not wait.
func (l *SlowLog) Note(took time.Duration, bytes int, describe func() SlowCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count++
	slowest, largest := l.count == 1 || took > l.slowest.Took, l.count == 1 || bytes > l.largest.bytes()
	if !slowest && !largest {
		return
	}
	c := describe()
	if slowest {
		l.slowest = &c
	}
	if largest {
		l.largest = &c
	}
	wait.Wake(l.noted)
}

// Run writes the log until ctx ends.
func (l *SlowLog) Run(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-l.noted:
		case <-ctx.Done():
			return
		}
		l.report(logger)
		_ = wait.Sleep(ctx, slowLogInterval) // the select sees the end of ctx
	}
}

func (l *SlowLog) report(logger *slog.Logger) {
	l.mu.Lock()
	count, calls := l.count, []*SlowCall{l.slowest, l.largest}
	l.count = 0
	l.mu.Unlock()
	if count == 0 {
		return
	}
	if calls[1].bytes() < 2*calls[0].bytes() {
		calls = calls[:1]
	}
	for _, c := range calls {
		rounded := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
		logger.Warn("slow call", "method", c.Method, "caller", c.Caller, "keys", c.Keys, "outcome", c.Outcome,
			"request_bytes", c.RequestBytes, "response_bytes", c.ResponseBytes, "took", rounded(c.Took), "queue", rounded(c.Queue),
			"quorum", rounded(c.Quorum), "bucket", rounded(c.Bucket), "sending", rounded(c.Sending), "slow_calls_since_last_report", count)
	}
}
