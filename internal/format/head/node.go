package head

import (
	"fmt"
	"regexp"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Visitor is the name of a record by which a process greets a node. No node can have it.
// `cairn recover` left one in buckets of format 10.
const Visitor = "_recovery"

// A name is part of an object's name, and of log lines. It is no longer than a host's can be.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// IsName reports whether a node or a zone can be called so.
func IsName(name string) bool { return namePattern.MatchString(name) }

// A Node is the record at nodes/<cluster>/<name>, written only by that node. It is
// how nodes find each other, and how they reach a leader that cannot hear them.
// Nothing that keeps a promise depends on it, unless the bucket loses its head.
type Node struct {
	Member
	PeerAddress string `json:"peer_address"`
	ClientURL   string `json:"client_url"`
	HTTPAddress string `json:"http_address,omitempty"` // for `cairn status`
	// Signature, in an encrypted cluster, shows that a holder of the key gave the first two addresses.
	Signature string `json:"signature,omitempty"`
	// PeerKey is the fingerprint of the key by which peers know this process.
	PeerKey string `json:"peer_key"`
	// Identity is the ID of the cluster's Identity, which shows that it has had one.
	Identity uint64 `json:"identity,string,omitempty"`
	// Zone is the process's --zone, or empty.
	Zone string `json:"zone,omitempty"`
	// Light says that the process keeps no log, and few values.
	Light bool `json:"light,omitempty"`
	// MemoryBytes is the process's --memory-bytes.
	MemoryBytes int64 `json:"memory_bytes"`
	// DiskBytes is the size of the file system that has its --data-dir.
	DiskBytes int64 `json:"disk_bytes"`
	// QuotaBytes is the process's --quota-backend-bytes, or -1 if it has none. Earlier releases leave it out.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	// Settings are those that the process asks for, or zero in a record of format 10.
	Settings Settings `json:"settings,omitzero"`
	// FlushInterval is the process's --flush-interval, which tells the commands how long to wait for its flush.
	FlushInterval time.Duration `json:"flush_interval_ns,omitempty"`
	// Serial grows with each record that this incarnation writes.
	Serial uint64 `json:"serial"`
	// Against, if not 0, petitions that epoch's holder to give way.
	Against entry.Epoch `json:"against,omitempty"`
	// Side is how many nodes the petitioner could lead, itself included, or 0 if it cannot lead.
	Side int `json:"side,omitempty"`
	// Closed is the Sum of the voters with whose help the petitioner has closed that epoch, or 0.
	Closed uint64 `json:"closed,string,omitempty"`
	// Seen is the newest head that the node knew of when it wrote this. It says
	// which cluster the record belongs to.
	Seen Mark `json:"seen"`
	// Bids, if not 0, is an epoch for which the process has sent a bid, and may have won.
	Bids entry.Epoch `json:"bids,omitempty"`
	// Halted says that the process had found the head lost, and was still running.
	Halted bool `json:"halted,omitempty"`
	// Saved is where the log ends that it has saved since it last halted.
	Saved entry.Position `json:"saved,omitzero"`
	// Left says that the node stopped cleanly.
	Left bool `json:"left,omitempty"`
	// Admits says that this process lets in nodes at new endpoints, which one of an earlier release does not.
	Admits bool `json:"admits,omitempty"`
	// HasPass says that a later process may start as a guest, and take in entries while this record still stands.
	HasPass bool `json:"has_pass,omitempty"`
	// Holds is the last entry on the disk of a node that has left, has remains, or is saving a sealed log, which the bucket may lack.
	Holds entry.Position `json:"holds,omitzero"`
	// Retired are the encryption keys that the node has seen the cluster give up.
	Retired []KeyID `json:"retired_keys,omitempty"`
}

// A NodeVersion is a record as the bucket stored it.
type NodeVersion struct {
	Node
	ETag string
}

// Encode returns the record's stored form.
func (n *Node) Encode() []byte { return wrap(n) }

// DecodeNode checks and decodes a stored record.
func DecodeNode(b []byte) (Node, error) {
	var n Node
	if err := unwrap(b, &n); err != nil {
		return Node{}, fmt.Errorf("node record: %w", err)
	}
	return n, nil
}
