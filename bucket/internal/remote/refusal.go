package remote

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

// A Refusal is an error that the store has reported.
type Refusal struct {
	Status        int
	Header        http.Header
	Code, Message string // the store's own
	// Meaning is one of package bucket's errors, where the status alone does not tell.
	Meaning error
}

func (r *Refusal) Error() string {
	text := fmt.Sprintf("%.64s (HTTP %d): %.400s", r.ErrorCode(), r.Status, r.Message)
	if meaning := r.Unwrap(); meaning != nil {
		text = meaning.Error() + ": " + text
	}
	return text
}

// Unwrap returns what the refusal means to a caller, or nil. It takes no 404 or 412 at
// its word, since those are evidence, and may come from something in front of the store.
func (r *Refusal) Unwrap() error {
	switch {
	case r.Meaning != nil:
		return r.Meaning
	case r.Status == http.StatusUnauthorized, r.Status == http.StatusForbidden:
		return bucket.ErrDenied
	case r.Status == http.StatusTooManyRequests:
		return bucket.ErrThrottled
	case r.Status >= http.StatusMultipleChoices && r.Status < http.StatusBadRequest:
		return fmt.Errorf("the store redirects to %.200q, so the URL's endpoint or region is wrong, or the bucket is too new", withoutQuery(r.Header.Get("Location")))
	}
	return nil
}

// ErrorCode and HTTPStatusCode are what anyone may be shown. The message may name accounts.
func (r *Refusal) ErrorCode() string   { return cmp.Or(r.Code, http.StatusText(r.Status)) }
func (r *Refusal) HTTPStatusCode() int { return r.Status }

// Status returns the HTTP status of a refusal, and 0 for any other error.
func Status(err error) int {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status
	}
	return 0
}

// retryAfter returns the pause that the store has asked for, if any.
func retryAfter(err error) time.Duration {
	r, ok := errors.AsType[*Refusal](err)
	if !ok {
		return 0
	}
	if date, err := http.ParseTime(r.Header.Get("Retry-After")); err == nil {
		return time.Until(date)
	}
	seconds, _ := strconv.ParseUint(r.Header.Get("Retry-After"), 10, 16)
	return time.Duration(seconds) * time.Second
}
