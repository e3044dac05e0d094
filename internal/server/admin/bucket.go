package admin

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

// These decide when failed requests are trouble. A store that fails one request in a
// hundred meets either count about once in a hundred million requests.
const (
	// Requests are failing after failingRun failures in a row, spread over failingAfter.
	failingRun   = 4
	failingAfter = 500 * time.Millisecond
	// They are unreliable while unreliableCount of the last 32 have failed.
	unreliableCount = 8
	// They hang once none has had an answer for hangingAfter. A very slow store takes 4 s.
	hangingAfter = 5 * time.Second
	// Failures are forgotten after forgetAfter, which is longer than any pause between retries.
	// A follower may have no reason to make another request.
	forgetAfter = 5 * time.Second
	// A store that takes one write a second to a name answers 429 in good health, but not for longer than this.
	limitedAfter = 3 * time.Second
)

// outcomes is how the latest requests of one kind have ended.
type outcomes struct {
	mu       sync.Mutex // guards the rest
	failed   uint32     // a bit for each request, the newest lowest
	err      error      // the latest failure
	failedAt time.Time
	answers  uint64
	limited  time.Time // of the first 429 since the last answer
	// These are of the requests that began after the last answer. An older one that hangs says little of the store.
	waiting int
	since   time.Time
}

// begin notes a request, and returns what end needs.
func (o *outcomes) begin() (answers uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget()
	if o.waiting == 0 && o.failed&1 == 0 {
		o.since = time.Now()
	}
	o.waiting++
	return o.answers
}

func (o *outcomes) end(answers uint64, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if answers == o.answers {
		o.waiting--
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, bucket.ErrAbandoned):
	case isAnswer(err), httpStatus(err) == http.StatusConflict: // which a rival put causes
		o.failed, o.waiting, o.since = o.failed<<1, 0, time.Now()
		o.answers++
		o.limited = time.Time{}
	case httpStatus(err) == http.StatusTooManyRequests && o.limited.IsZero():
		o.limited = time.Now()
	case httpStatus(err) == http.StatusTooManyRequests && time.Since(o.limited) < limitedAfter:
	default:
		o.failed, o.err, o.failedAt = o.failed<<1|1, err, time.Now()
	}
}

func (o *outcomes) forget() {
	if time.Since(o.failedAt) > forgetAfter {
		o.failed = 0
	}
}

// problem returns what is wrong with the requests, if anything.
func (o *outcomes) problem(operation string) Problem {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget()
	switch {
	case bits.TrailingZeros32(^o.failed) >= failingRun && o.failedAt.Sub(o.since) >= failingAfter:
		return Problem{Level: Unsafe, Text: fmt.Sprintf("the bucket fails every %s: %s", operation, cause(o.err)), err: o.err}
	case o.waiting > 0 && time.Since(o.since) >= hangingAfter:
		return Problem{Level: Unsafe, Text: fmt.Sprintf("the bucket has answered no %s for %v", operation, time.Since(o.since).Round(time.Second))}
	case bits.OnesCount32(o.failed) >= unreliableCount:
		return Problem{Level: Warning, Text: fmt.Sprintf("the bucket has failed many %ss: %s", operation, cause(o.err)), err: o.err}
	}
	return Problem{}
}

// bucketProblem returns the worst that this node's own requests show.
func (m *Metrics) bucketProblem() (worst Problem) {
	for _, o := range []*operation{m.put, m.get, m.list, m.delete} {
		p := o.outcomes.problem(o.name)
		if o == m.delete {
			p.Level = min(p.Level, Warning) // garbage only piles up
		}
		if p.Level > worst.Level {
			worst = p
		}
	}
	return worst
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrConditionFailed)
}

func httpStatus(err error) int {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		return response.HTTPStatusCode()
	}
	return 0
}

// cause returns the part of an error that anyone may be shown: the store's code for it, or else its root.
// The rest may name accounts, or quote what a program that supplies credentials has printed, so only the log has it.
func cause(err error) string {
	var reported interface{ ErrorCode() string }
	if errors.As(err, &reported) {
		return fmt.Sprintf("%.64s (HTTP %d)", reported.ErrorCode(), httpStatus(err))
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return fmt.Sprintf("%.200s", err)
}
