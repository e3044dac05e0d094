// Package record is the vocabulary of a fault run: what clients sent and got,
// and what the bucket says really happened. It is data only, so that a run can
// be recorded in one place and judged in another.
package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Time counts from the start of the run, on the recorder's monotonic clock.
// One process records all clients, so no other clock matters.
type Time = time.Duration

// A Record is everything that the clients of one run sent and got.
type Record struct {
	Began       time.Time // to set Times beside the nodes' logs
	Ops         []*Op
	Watches     []*Watch
	Depositions []Deposition
	Lapses      []Lapse
	// QuotaBytes is the nodes' --quota-backend-bytes, if the story set it.
	QuotaBytes int64
	ValueBytes map[Digest]int // the length of each value that was sent
}

// A Digest stands for a value. No two writes of a run have the same value, so a
// value names the operation that wrote it.
type Digest uint64

// DigestOf returns the digest of a value, or 0 for none.
func DigestOf(value []byte) Digest {
	if len(value) == 0 {
		return 0
	}
	return Digest(xxhash.Sum64(value))
}

// A KV is one version of a key. A deletion has only Key and Mod.
type KV struct {
	Key                         string
	Value                       Digest
	Create, Mod, Version, Lease int64
}

// Deleted reports whether kv is a deletion, or the zero KV of a key never written.
func (kv KV) Deleted() bool { return kv.Version == 0 }

// Digest covers all of kv. It is 0 for the zero KV.
func (kv KV) Digest() Digest {
	if kv == (KV{}) {
		return 0
	}
	return DigestOf(fmt.Append(nil, kv))
}

// A Range is the keys from Key up to but not including End, or Key alone if End is empty.
type Range struct{ Key, End string }

// Contains reports whether key is in r.
func (r Range) Contains(key string) bool { return key == r.Key || r.Key < key && key < r.End }

// Registers begins the keys that few clients use at once, and only one key at a
// time, which keeps a search for their order tractable.
const Registers = "/register/"

// A Kind is what an operation or one of its steps does.
type Kind string

// Get, Put and Delete are steps. An operation of one of those kinds went by its
// own RPC, and is judged as a transaction of that one step.
const (
	Get     Kind = "get"
	Put     Kind = "put"
	Delete  Kind = "delete"
	Txn     Kind = "txn"
	Compact Kind = "compact"
	Grant   Kind = "grant"
	Renew   Kind = "renew"
	Revoke  Kind = "revoke"
)

// A Step is part of a transaction. No two steps of one branch share a key.
type Step struct {
	Kind Kind
	Range
	Value Digest // put
	Lease int64  // put
	Limit int64  // get
}

// A Compare holds if the key was last changed at Mod, or is absent and Mod is 0.
// One that has a Value holds if the key has that.
type Compare struct {
	Key   string
	Mod   int64
	Value Digest
}

// A Result is what a step found: the keys that it read, replaced or deleted.
type Result struct {
	KVs   []KV
	Count int64 // of the whole range, whatever the limit
}

// An Outcome is what a client may conclude from its answer.
type Outcome string

// Only Confirmed and Unknown operations may have had an effect.
const (
	Confirmed Outcome = "confirmed"
	Unknown   Outcome = "unknown"
	Refused   Outcome = "refused"
	Compacted Outcome = "compacted"
	Future    Outcome = "future revision"
	NoLease   Outcome = "lease not found"
)

// An Op is one request and its answer.
type Op struct {
	Endpoint     string
	Call, Return Time

	Kind       Kind
	If         []Compare
	Then, Else []Step
	At         int64 // the revision of a past Get, or of a Compact
	Stale      bool  // the Get need not be linearizable
	Lease      int64 // the key lease that it names, if any
	TTL        time.Duration
	CalledOff  bool // it failed by its client's own deadline, or own Resolve
	Impatient  bool // it has a deadline of under a quarter of a second, and was not in doubt at that

	Outcome   Outcome
	Error     string
	NoSpace   bool  // it was refused because the store was full
	Revision  int64 // in the answer's header
	Succeeded bool
	Results   []Result
	// Resolved says that Outcome and Revision came from Resolve. There are no Results.
	Resolved bool
}

// Steps returns the branch that the answer says was taken.
func (op *Op) Steps() []Step {
	if op.Succeeded {
		return op.Then
	}
	return op.Else
}

// Wrote reports whether the answer says that op took its Revision.
func (op *Op) Wrote() bool {
	if op.Resolved {
		return op.Outcome == Confirmed
	}
	for i, result := range op.Results {
		if kind := op.Steps()[i].Kind; kind == Put || kind == Delete && result.Count > 0 {
			return true
		}
	}
	return false
}

// MayHaveApplied reports whether the answer leaves room for an effect.
func (op *Op) MayHaveApplied() bool { return op.Outcome == Confirmed || op.Outcome == Unknown }

func (op *Op) String() string { return fmt.Sprintf("%.900s", fmt.Sprintf("%+v", *op)) }

// A Watch is one watch as its client saw it, however often the client reconnected.
type Watch struct {
	Endpoint string // empty if the client chose among them all
	Call     Time
	Range
	// Start is the first revision owed. For a watch from the present it follows
	// the revision at which the server said that it was created.
	Start    int64
	Previous bool // it asked for prev_kv
	// Doomed says that this very process had already refused to read Start.
	Doomed     bool
	Deliveries []Delivery
}

func (w *Watch) String() string {
	return fmt.Sprintf("the watch of %v from %d, opened at %v on %q", w.Range, w.Start, w.Call, w.Endpoint)
}

// A Delivery is one response: events, a progress notice, or the compaction error.
type Delivery struct {
	At        Time
	Events    []Event
	Progress  int64
	Compacted int64
}

// Reach returns the revision through which d says that all is delivered.
func (d Delivery) Reach() int64 {
	if len(d.Events) > 0 {
		return d.Events[len(d.Events)-1].Revision
	}
	return d.Progress
}

// An Event is kept small, for a run has millions.
type Event struct {
	Revision     int64
	KV, Previous Digest
}

// A Deposition says that Epoch's leader was frozen from At until it had a successor.
type Deposition struct {
	Epoch uint64
	At    Time
}

// A Lapse is what a client that cannot resume its streams must never see: a stream
// that ends, a response that answers nothing, or a watch or a key lease that is lost.
type Lapse struct {
	Endpoint string
	At       Time
	Ended    bool // the stream failed, and nothing else was wrong
	What     string
}

// A Commit is one revision of the true history.
type Commit struct {
	Revision int64
	Epoch    uint64
	Changes  []KV
	Previous []KV // beside each change what it replaced, or the zero KV
}

// A History is every commit of a cluster, from revision 2 on.
type History []Commit

// Save writes a Record or a History to a file.
func Save[T Record | History](path string, v T) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(v), file.Close())
}

// Load reads what Save wrote.
func Load[T Record | History](path string) (v T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return v, err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&v); err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}
