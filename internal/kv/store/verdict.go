package store

import (
	"encoding/binary"
	"errors"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// The ways in which a proposal ends without a Verdict.
var (
	// ErrRefused means that the request was not applied, and never will be.
	ErrRefused = errors.New(requestid.RefusedText)
	// ErrUnknown means that the request may have been applied, or may yet be.
	ErrUnknown = errors.New("outcome unknown")
	// ErrReadOnly is why a node that only reads the bucket refuses every write.
	ErrReadOnly = errors.New("this node is read-only")
)

// ErrOtherUsers answers a question about a request that another user made.
var ErrOtherUsers = errors.New("the request id may be another user's: resolve it as that user")

// A Refusal is why the store did not carry out a command. Its values are stored.
type Refusal uint8

// The refusals. Overloaded, TooOld, SinceAhead, OtherSender and Overtaken speak only of one
// copy of a request. The rest mean that it was never applied.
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
	FencedForAll  // is Fenced, whichever user sends a copy
	ValuesMissing // is never stored or sent: see DecideWithin
	// Then come package auth's, in its order.
	OtherSender = ValuesMissing + Refusal(auth.Refusals) // is never stored
	Overtaken   = OtherSender + 1                        // is never stored: see Command
	refusalEnd  = Overtaken + 1
)

func denial(r auth.Refusal) Refusal {
	if r == auth.Allowed {
		return Accepted
	}
	return ValuesMissing + Refusal(r)
}

// Denial returns the refusal of package auth that r stands for, if any.
func (r Refusal) Denial() auth.Refusal {
	if r <= ValuesMissing || r >= OtherSender {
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
	FencedForAll:     "root resolved the request as never applied",
	TooOld:           requestid.TooOldText,
	SinceAhead:       requestid.SinceAheadText,
	NoSpace:          "the live data has reached its quota",
	LeaseFull:        "the key lease would hold more than one revision can delete: spread its keys over several leases",
	ValuesMissing:    "the values that the request needs have not been loaded",
	OtherSender:      "another user has sent a request under this id",
	Overtaken:        "another call with this lease changed its key meanwhile",
}

func (r Refusal) Error() string {
	if err := r.Denial().Err(); err != nil {
		return err.Error()
	}
	return refusalTexts[r]
}

// A Result is the leader's decision on a command. With the keys at Revision it
// determines the whole response.
type Result struct {
	Revision  int64 // the revision that the command saw
	Clock     int64 // the leader's clock; only for KindClock and KindRenew
	Wrote     bool  // it changed keys, at Revision+1
	Succeeded bool  // it was accepted, and its compares, if any, held
	// NoOp says that it succeeded but changed nothing at all, which tells a deletion
	// of nothing from a grant or a compaction. It is set only for a request with an id.
	NoOp    bool
	Refusal Refusal
	// Limit, unless it is 0, is the cause of a NoSpace. It is not remembered.
	Limit limit.Ref
	// Leases is only for KindClock and KindRenew, and answers for each key lease in the command's order.
	// They have no id and are never remembered, so Append leaves it out.
	Leases []LeaseResult
}

// A LeaseResult is what the leader says of one key lease.
type LeaseResult struct {
	Refusal Refusal // the caller may not renew it
	// Pending says that the renewal's outcome depends on an entry that has yet to commit. Ask again.
	Pending bool
	TTL     int64 // as granted, or 0 if the lease is gone
	// Expiry is a time, on the Result's Clock, until which the lease lasts in any case. A renewal has it only while Pending.
	Expiry int64
}

// Append appends l's encoding.
func (l LeaseResult) Append(b []byte) []byte {
	return appendInt(appendInt(codec.AppendBool(append(b, byte(l.Refusal)), l.Pending), l.TTL), l.Expiry)
}

// ReadLeaseResult reads what Append wrote.
func ReadLeaseResult(r *codec.Reader) LeaseResult {
	l := LeaseResult{Refusal(r.Byte()), r.Bool(), readInt(r), readInt(r)}
	if l.Refusal >= refusalEnd {
		r.Fail("unknown refusal")
		return LeaseResult{}
	}
	return l
}

// AppliedAt returns what Resolve answers for a request with this verdict: the revision in the
// command's response, or 0 if the command changed nothing.
func (v Result) AppliedAt() int64 {
	if v.Wrote || v.Succeeded && !v.NoOp && v.Refusal == Accepted {
		return v.RevisionAfter()
	}
	return 0
}

// RevisionAfter returns the store's revision after the command.
func (v Result) RevisionAfter() int64 {
	if v.Wrote {
		return v.Revision + 1
	}
	return v.Revision
}

// Err returns the Refusal, or nil if there was none.
func (v Result) Err() error {
	if v.Refusal == Accepted {
		return nil
	}
	return v.Refusal
}

const (
	verdictWrote = 1 << iota
	verdictSucceeded
	verdictNoOp
	verdictHasRefusal
	verdictHasClock
	verdictHasSight // only in a store's meta
	verdictHasLimit
)

// Append appends v's encoding.
func (v Result) Append(b []byte) []byte {
	flags := flag(v.Wrote, verdictWrote) | flag(v.Succeeded, verdictSucceeded) | flag(v.NoOp, verdictNoOp) |
		flag(v.Refusal != Accepted, verdictHasRefusal) | flag(v.Clock != 0, verdictHasClock) | flag(v.Limit != 0, verdictHasLimit)
	b = appendInt(append(b, flags), v.Revision)
	if v.Refusal != Accepted {
		b = append(b, byte(v.Refusal))
	}
	if v.Clock != 0 {
		b = appendInt(b, v.Clock)
	}
	if v.Limit != 0 {
		b = appendInt(b, int64(v.Limit))
	}
	return b
}

// ReadResult reads what Append wrote.
func ReadResult(r *codec.Reader) Result {
	flags := r.Byte()
	v := Result{
		Revision:  readInt(r),
		Wrote:     flags&verdictWrote != 0,
		Succeeded: flags&verdictSucceeded != 0,
		NoOp:      flags&verdictNoOp != 0,
	}
	if flags&verdictHasRefusal != 0 {
		v.Refusal = Refusal(r.Byte())
	}
	if flags&verdictHasClock != 0 {
		v.Clock = readInt(r)
	}
	if flags&verdictHasLimit != 0 {
		v.Limit = limit.Ref(readInt(r))
	}
	if v.Refusal >= refusalEnd {
		r.Fail("unknown refusal")
		return Result{}
	}
	return v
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
