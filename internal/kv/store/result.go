package store

import (
	"encoding/binary"
	"errors"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// The ways in which a proposal ends without a Result.
var (
	// ErrRefused means that the request was not applied, and never will be.
	ErrRefused = errors.New(requestid.RefusedText)
	// ErrUnknown means that the request may have been applied, or may yet be.
	ErrUnknown = errors.New("outcome unknown")
	// ErrReadOnly is why a node that only reads the bucket refuses every write.
	ErrReadOnly = errors.New("this node is read-only")
)

// A Refusal is why the store did not carry out a command. Its values are stored.
type Refusal uint8

// The refusals. Overloaded, TooOld and SinceAhead say only that this copy of a request was not
// applied; another copy may have been. The rest mean that the request was never applied.
const (
	Accepted Refusal = iota // not a refusal
	Compacted
	FutureRevision
	KeyNotFound
	LeaseNotFound
	LeaseExists
	LeaseTTLTooLarge
	TooLarge
	Overloaded
	Fenced
	TooOld
	SinceAhead
	NoSpace
	LeaseFull
	ValuesMissing // is never stored or sent: see DecideWithin
	// The values after ValuesMissing stand for the refusals of package auth, in its order.
	refusalEnd = ValuesMissing + Refusal(auth.Refusals)
)

func denial(r auth.Refusal) Refusal {
	if r == auth.Allowed {
		return Accepted
	}
	return ValuesMissing + Refusal(r)
}

// Denial returns the refusal of package auth that r stands for, if any.
func (r Refusal) Denial() auth.Refusal {
	if r <= ValuesMissing {
		return auth.Allowed
	}
	return auth.Refusal(r - ValuesMissing)
}

var refusalTexts = [...]string{
	Accepted:         "accepted",
	Compacted:        "the revision has been compacted",
	FutureRevision:   "the revision is in the future",
	KeyNotFound:      "key not found",
	LeaseNotFound:    "key lease not found",
	LeaseExists:      "the key lease already exists",
	LeaseTTLTooLarge: "the key lease's TTL is too large",
	TooLarge:         "too much to change or compare at one revision: use fewer or smaller ranges",
	Overloaded:       "too many requests",
	Fenced:           "the request was resolved as never applied",
	TooOld:           requestid.TooOldText,
	SinceAhead:       requestid.SinceAheadText,
	NoSpace:          "the live data has reached its quota",
	LeaseFull:        "the key lease would hold more than one revision can delete: spread its keys over several leases",
	ValuesMissing:    "the values that the request needs have not been loaded",
}

func (r Refusal) Error() string {
	if err := r.Denial().Err(); err != nil {
		return err.Error()
	}
	return refusalTexts[r]
}

// A Result is the leader's decision on a command. Together with the keys at Revision, it
// determines the whole response.
type Result struct {
	Revision  int64 // the revision that the command saw
	Clock     int64 // the leader's clock; only for KindClock
	Wrote     bool  // the command changed keys, at Revision+1
	Succeeded bool  // the command was accepted, and its compares, if any, held
	// NoOp says that the command succeeded but changed nothing at all. That distinguishes a
	// deletion of no keys from a grant or a compaction, which also write no key. It is set only
	// for a request with an id.
	NoOp    bool
	Refusal Refusal
	// TTLs is only for KindRenew. It has each key lease's time to live as granted, or 0 if
	// the lease is gone. A renewal has no id and is never remembered, so Append leaves it out.
	TTLs []int64
}

// AppliedAt returns what Resolve answers for a request with this result: the revision in the
// command's response, or 0 if the command changed nothing.
func (r Result) AppliedAt() int64 {
	if r.Wrote || r.Succeeded && !r.NoOp && r.Refusal == Accepted {
		return r.RevisionAfter()
	}
	return 0
}

// RevisionAfter returns the store's revision after the command.
func (r Result) RevisionAfter() int64 {
	if r.Wrote {
		return r.Revision + 1
	}
	return r.Revision
}

// Err returns the Refusal, or nil if there was none.
func (r Result) Err() error {
	if r.Refusal == Accepted {
		return nil
	}
	return r.Refusal
}

const (
	resultWrote = 1 << iota
	resultSucceeded
	resultNoOp
	resultHasRefusal
	resultHasClock
)

// Append appends r's encoding.
func (r Result) Append(b []byte) []byte {
	flags := flag(r.Wrote, resultWrote) | flag(r.Succeeded, resultSucceeded) | flag(r.NoOp, resultNoOp) |
		flag(r.Refusal != Accepted, resultHasRefusal) | flag(r.Clock != 0, resultHasClock)
	b = appendInt(append(b, flags), r.Revision)
	if r.Refusal != Accepted {
		b = append(b, byte(r.Refusal))
	}
	if r.Clock != 0 {
		b = appendInt(b, r.Clock)
	}
	return b
}

// ReadResult reads what Append wrote.
func ReadResult(r *codec.Reader) Result {
	flags := r.Byte()
	result := Result{
		Revision:  readInt(r),
		Wrote:     flags&resultWrote != 0,
		Succeeded: flags&resultSucceeded != 0,
		NoOp:      flags&resultNoOp != 0,
	}
	if flags&resultHasRefusal != 0 {
		result.Refusal = Refusal(r.Byte())
	}
	if flags&resultHasClock != 0 {
		result.Clock = readInt(r)
	}
	if result.Refusal >= refusalEnd {
		r.Fail("unknown refusal")
		return Result{}
	}
	return result
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// appendInt appends a number that is seldom negative.
func appendInt(b []byte, v int64) []byte { return binary.AppendUvarint(b, uint64(v)) }

func readInt(r *codec.Reader) int64 { return int64(r.Uvarint()) }
