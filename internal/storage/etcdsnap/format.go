// Package etcdsnap reads and writes etcd's snapshot files, which are the way
// into Cairn and out again. Both carry the live keys with their revisions, the
// key leases, and the users and roles. Neither carries history. See
// docs/operate/migration.md.
//
// A file is a bbolt database followed by its SHA-256. These buckets matter:
//
//	key        revision key -> mvccpb.KeyValue, for each version that is kept
//	lease      id, 8 bytes big-endian -> protobuf with the id (1) and the TTL (2)
//	meta       the two compaction marks -> revision key
//	auth       whether authentication is on, and its revision
//	authUsers  name -> authpb.User
//	authRoles  name -> authpb.Role
//
// A revision key is the revision, '_', and the change's place within the
// revision, both 8 bytes big-endian. A deletion has a 't' after them.
package etcdsnap

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

var (
	keyBucket   = []byte("key")
	leaseBucket = []byte("lease")
	metaBucket  = []byte("meta")

	compactionMarks = [][]byte{[]byte("scheduledCompactRev"), []byte("finishedCompactRev")}
)

const (
	revisionKeyBytes = 17
	leaseIDField     = 1
	leaseTTLField    = 2
)

func revisionKey(revision int64, place int) []byte {
	return appendRevisionKey(make([]byte, 0, revisionKeyBytes), revision, place)
}

func appendRevisionKey(b []byte, revision int64, place int) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(revision))
	return binary.BigEndian.AppendUint64(append(b, '_'), uint64(place))
}

func parseRevisionKey(b []byte) (revision int64, deletion bool, err error) {
	deletion = len(b) == revisionKeyBytes+1 && b[revisionKeyBytes] == 't'
	if len(b) != revisionKeyBytes && !deletion || b[8] != '_' || b[0] >= 0x80 {
		return 0, false, fmt.Errorf("%w: %x is not a revision", codec.ErrCorrupt, b)
	}
	return int64(binary.BigEndian.Uint64(b)), deletion, nil
}

// encodeLease leaves out the time that l has left: unless etcd is checkpointing
// leases, it would take that for the TTL at every renewal.
func encodeLease(l store.Lease) (key, value []byte) {
	value = protowire.AppendVarint(protowire.AppendTag(value, leaseIDField, protowire.VarintType), uint64(l.ID))
	value = protowire.AppendVarint(protowire.AppendTag(value, leaseTTLField, protowire.VarintType), uint64(l.TTL))
	return binary.BigEndian.AppendUint64(nil, uint64(l.ID)), value
}

func decodeLease(b []byte) (l store.Lease, err error) {
	for len(b) > 0 {
		field, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return l, fmt.Errorf("%w: a lease: %w", codec.ErrCorrupt, protowire.ParseError(n))
		}
		_, _, tag := protowire.ConsumeTag(b)
		switch v, _ := protowire.ConsumeVarint(b[tag:n]); {
		case kind != protowire.VarintType:
		case field == leaseIDField:
			l.ID = int64(v)
		case field == leaseTTLField:
			l.TTL = int64(v)
		}
		b = b[n:]
	}
	if l.ID == 0 || l.TTL > store.LeaseTTLMax {
		return l, fmt.Errorf("%w: lease %x has a TTL of %d", codec.ErrCorrupt, l.ID, l.TTL)
	}
	return l, nil
}
