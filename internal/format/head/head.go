// Package head defines the bucket's mutable objects. The head holds the leader lease, the list of
// voters, and the manifest of the stored history, so one conditional put changes them together.
// Each node also has a record, by which the others find it. The package encodes and checks these
// objects, and does no I/O. See docs/reference/formats/bucket.md.
package head

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// format is the version of the head, and of every other object that is stored in an envelope.
const format = 6

// ReplicasMax is the most voters that a cluster can have.
const ReplicasMax = 9

// A Member is one process of one node.
type Member struct {
	Name        string            `json:"name"`
	Incarnation entry.Incarnation `json:"incarnation,string"`
}

func (m Member) String() string { return fmt.Sprintf("%s#%08x", m.Name, uint32(m.Incarnation)) }

// Voters are the processes whose logs count towards a quorum, sorted by name, at most one for each
// node. With no voters the cluster is in bucket mode: a write commits only once the bucket has it.
type Voters []Member

// Contains reports whether m votes. Another incarnation of the same node does not count.
func (v Voters) Contains(m Member) bool { return slices.Contains(v, m) }

// Names reports whether some process of that node votes.
func (v Voters) Names(node string) bool {
	return slices.ContainsFunc(v, func(m Member) bool { return m.Name == node })
}

// String lists the voters' names.
func (v Voters) String() string {
	names := make([]string, len(v))
	for i, m := range v {
		names[i] = m.Name
	}
	return "[" + strings.Join(names, " ") + "]"
}

// A Head is the object that says who leads, who votes, and what the bucket holds. It is replaced
// only by a conditional put. Treat it as immutable.
type Head struct {
	Cluster uint64 `json:"cluster,string"`
	// Counter is one more than in the previous head. It orders heads, and makes sure that their
	// bytes, and so their ETags, never repeat.
	Counter uint64        `json:"counter"`
	Epoch   entry.Epoch   `json:"epoch"`
	Holder  Member        `json:"holder"`
	Lease   time.Duration `json:"lease_ns"`
	// HolderLock is the lock that the holder has on its data directory.
	HolderLock Lock `json:"holder_lock,omitzero"`
	// Released says that the holder has given up the lease, so a successor need not wait for it to
	// expire.
	Released bool   `json:"released"`
	Voters   Voters `json:"voters"`
	// SoleVoter is set while there is exactly one voter.
	SoleVoter SoleVoter `json:"sole_voter,omitzero"`
	// Standby, which is set only in bucket mode, is a follower that confirms the holder's reads. It
	// may therefore take over without waiting for the lease to expire.
	Standby Member `json:"standby,omitzero"`
	Settings
	// Recovered is the epoch of the last `cairn recover`, or 0. Entries that were committed before
	// it may be missing from the history that follows.
	Recovered entry.Epoch `json:"recovered,omitempty"`
	// Written is the holder's Unix time in milliseconds, for operators only.
	Written int64 `json:"written"`
	Manifest
}

// Seals returns how many voters must seal the epoch so that every quorum includes one of them.
func (h *Head) Seals() int { return len(h.Voters) - h.Quorum() + 1 }

// A Version is a head as the bucket stored it. The zero Version, whose Counter
// is 0, stands for a bucket that has no head yet.
type Version struct {
	Head
	ETag string
}

// Encode returns the head's stored form.
func (h *Head) Encode() []byte { return wrap(h) }

// Decode checks and decodes a stored head.
func Decode(b []byte) (Head, error) {
	var h Head
	if err := unwrap(b, &h); err != nil {
		return Head{}, fmt.Errorf("head: %w", err)
	}
	if h.Counter == 0 || h.Replicas < 0 || h.Lease <= 0 || len(h.Voters) > 0 && len(h.Voters) < h.Quorum() {
		return Head{}, fmt.Errorf("head: %w: impossible counter, lease or quorum", codec.ErrCorrupt)
	}
	return h, nil
}

// An envelope gives a JSON object a version and a checksum, and leaves it readable as JSON.
type envelope struct {
	Format   int             `json:"format"`
	Checksum uint64          `json:"checksum,string"` // xxhash64 of Body's bytes
	Body     json.RawMessage `json:"body"`
}

func wrap(v any) []byte {
	body := mustMarshal(v)
	return mustMarshal(envelope{format, xxhash.Sum64(body), body})
}

func mustMarshal(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("head: %T cannot be JSON: %v", v, err))
	}
	return b
}

func unwrap(b []byte, v any) error {
	var e envelope
	if err := json.Unmarshal(b, &e); err != nil {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	if e.Format != format {
		return fmt.Errorf("%w %d: this build reads %d. %s", codec.ErrUnknownVersion, e.Format, format, codec.Migration)
	}
	if xxhash.Sum64(e.Body) != e.Checksum {
		return fmt.Errorf("%w: checksum mismatch", codec.ErrCorrupt)
	}
	if err := json.Unmarshal(e.Body, v); err != nil {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return nil
}
