package bucket

import (
	"context"
	"errors"
)

// ErrStalled says that a request was given up because it had long moved no byte. Its outcome is unknown.
var ErrStalled = errors.New("the connection stalled")

type repeatsKey struct{}

// WithRepeats returns a context under which a put or delete that goes silent may be sent again, as a read always may.
// The other copy can land after the call has succeeded, so this is only for an object that always has the same contents.
// A put that is conditional on an ETag is never sent twice.
func WithRepeats(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatsKey{}, true)
}

// AllowsRepeats reports whether ctx is from WithRepeats.
func AllowsRepeats(ctx context.Context) bool { return ctx.Value(repeatsKey{}) != nil }

type surveyKey struct{}

// AsSurvey returns a context for the listing of a whole history. A store with
// versions may take minutes over one page of that, though all else is quick.
func AsSurvey(ctx context.Context) context.Context { return context.WithValue(ctx, surveyKey{}, true) }

// IsSurvey reports whether ctx is from AsSurvey.
func IsSurvey(ctx context.Context) bool { return ctx.Value(surveyKey{}) != nil }

type pollKey struct{}

// AsPoll returns a context for a get that is made again and again, of an object that is usually
// missing. The store's first word for that is taken, since a listing to confirm it costs as much as twelve gets.
func AsPoll(ctx context.Context) context.Context { return context.WithValue(ctx, pollKey{}, true) }

// IsPoll reports whether ctx is from AsPoll.
func IsPoll(ctx context.Context) bool { return ctx.Value(pollKey{}) != nil }
