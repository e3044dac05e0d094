package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A store that is born of a running etcd repeats that etcd's revisions until the switch. Meanwhile it has no
// key leases, though its keys name them, so nothing expires but by etcd's deletions. The leases come with the switch.
// Only a seed starts an import, so a node that has seen one end may take clients' writes without asking the leader.
// See journal/715-following-a-live-etcd.md.

// SwitchGraceMillis is added to each key lease at the switch. etcd goes on confirming renewals until it is stopped.
const SwitchGraceMillis = 10_000

// A Source is the etcd that a store has followed.
type Source struct {
	Cluster uint64 // its id, or 0 if there was none
	// SwitchedAt is the last revision that the two share, or 0 before the switch.
	SwitchedAt int64
}

// Importing reports whether the switch is still to come.
func (s Source) Importing() bool { return s.Cluster != 0 && s.SwitchedAt == 0 }

// Source returns the etcd that s has followed.
func (s *State) Source() Source { return s.source }

// An Import brings a store that follows etcd up to date. Each decision makes one entry, of the first thing
// in it that the store lacks, so it is decided until it makes none, and a second copy does nothing.
type Import struct {
	Source uint64
	// Revisions has the changes of each revision from After+1 on. Their ModRevision is ignored.
	After     int64
	Revisions [][]entry.KeyValue
	// Policy, unless nil, is all of etcd's users and roles.
	Policy *auth.Edit
	// Switch says that etcd has stopped at the last of those revisions, with so many Keys and these Leases.
	Switch bool
	Keys   int64
	Leases []Lease // of which only ID and TTL count
}

// follow evaluates a KindImport. It refuses with FutureRevision if the revisions do not meet the
// store's, and with KeyNotFound or LeaseNotFound if etcd's keys are not the store's.
func (s *State) follow(quota Quota, im *Import, now entry.Stamp, fx *effects) ([]entry.KeyValue, Refusal) {
	switch had := s.Revision() - im.After; {
	case !s.source.Importing() || im.Source != s.source.Cluster:
	case had < 0:
		return nil, FutureRevision
	case had < int64(len(im.Revisions)):
		return s.repeat(im.Revisions[had])
	case im.Policy != nil && s.policy.Precedes(im.Policy.Revision, len(im.Policy.Salt) > 0):
		fx.policy = s.replacePolicy(im.Policy)
	case im.Switch && had > int64(len(im.Revisions)):
		return nil, FutureRevision
	case im.Switch:
		return nil, s.switchOver(quota, im, now, fx)
	}
	return nil, Accepted
}

// repeat returns one revision's changes, if they are what the same requests would have made of s.
func (s *State) repeat(changes []entry.KeyValue) ([]entry.KeyValue, Refusal) {
	var size entrySize
	own := map[string]*entry.KeyValue{}
	for i := range changes {
		kv := &changes[i]
		previous, changed := own[string(kv.Key)]
		if !changed {
			previous = s.Get(kv.Key)
		}
		before := cmp.Or(previous, &entry.KeyValue{CreateRevision: s.Revision() + 1})
		switch {
		case len(kv.Key) == 0, kv.Deleted() && previous == nil:
			return nil, KeyNotFound
		case !size.add(kv, previous):
			return nil, TooLarge
		case kv.Deleted():
			own[string(kv.Key)] = nil
		case kv.Version != before.Version+1 || kv.CreateRevision != before.CreateRevision:
			return nil, KeyNotFound
		default:
			own[string(kv.Key)] = kv
		}
	}
	return slices.Clone(changes), Accepted // the entry may take over their memory
}

// replacePolicy returns the edit that leaves only whole's users and roles. Tokens outlast it.
func (s *State) replacePolicy(whole *auth.Edit) *auth.Edit {
	e := s.policy.Whole()
	for name := range e.Users {
		e.Users[name] = nil
	}
	for name := range e.Roles {
		e.Roles[name] = nil
	}
	maps.Copy(e.Users, whole.Users)
	maps.Copy(e.Roles, whole.Roles)
	if e.Revision = whole.Revision; len(e.Salt) == 0 || len(whole.Salt) == 0 {
		e.Salt = whole.Salt
	}
	return e
}

func (s *State) switchOver(quota Quota, im *Import, now entry.Stamp, fx *effects) Refusal {
	if im.Keys != int64(s.Keys()) {
		return KeyNotFound
	}
	var leases []edit[Lease]
	attached := 0
	for _, l := range slices.CompactFunc(slices.SortedFunc(slices.Values(im.Leases), byID), func(a, b Lease) bool { return a.ID == b.ID }) {
		switch {
		case l.ID == 0:
			return LeaseNotFound
		case l.TTL > LeaseTTLMax:
			return LeaseTTLTooLarge
		case !s.leases.size(l.ID).fits():
			return LeaseFull
		}
		l = leaseFrom(now, l.ID, max(l.TTL, LeaseTTLMin))
		l.Expiry += SwitchGraceMillis
		leases, attached = append(leases, edit[Lease]{item: l}), attached+s.leases.countKeys(l.ID)
	}
	if attached != s.leases.attached {
		return LeaseNotFound
	}
	after := s.usage()
	if after.memory += int64(len(leases)) * leaseOverheadBytes; quota.usedBy(after) >= 1 { // neither side would take writes
		return NoSpace
	}
	fx.leases, fx.source = leases, Source{im.Source, s.Revision()}
	return Accepted
}

// weigh returns how many keys and leases im has, and an upper bound on the length of its encoding.
func (im *Import) weigh() (items, bytes int) {
	if items = len(im.Leases); im.Policy != nil {
		bytes = len(im.Policy.Append(nil))
	}
	var size entrySize
	for _, changes := range im.Revisions {
		items += len(changes)
		for i := range changes {
			size.add(&changes[i], nil)
		}
	}
	return items, bytes + int(size.changes) + (7+len(im.Revisions)+2*len(im.Leases))*binary.MaxVarintLen64
}

// append appends im's encoding: see docs/reference/formats/import.md.
func (im *Import) append(b []byte) []byte {
	b = appendInt(appendInt(binary.AppendUvarint(b, im.Source), im.After), int64(len(im.Revisions)))
	for _, changes := range im.Revisions {
		b = appendInt(b, int64(len(changes)))
		for i := range changes {
			kv := &changes[i]
			if b = appendInt(codec.AppendBytes(b, kv.Key), kv.Version); !kv.Deleted() {
				b = codec.AppendBytes(appendInt(appendInt(b, kv.CreateRevision), kv.Lease), kv.Value.Bytes())
			}
		}
	}
	if b = codec.AppendBool(b, im.Policy != nil); im.Policy != nil {
		b = im.Policy.Append(b)
	}
	b = appendInt(appendInt(codec.AppendBool(b, im.Switch), im.Keys), int64(len(im.Leases)))
	for _, l := range im.Leases {
		b = appendInt(appendInt(b, l.ID), l.TTL)
	}
	return b
}

func readImport(r *codec.Reader) *Import {
	im := &Import{Source: r.Uvarint(), After: readInt(r)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		var changes []entry.KeyValue
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			kv := entry.KeyValue{Key: r.Bytes(), Version: readInt(r)}
			if !kv.Deleted() {
				kv.CreateRevision, kv.Lease, kv.Value = readInt(r), readInt(r), entry.ValueOf(r.Bytes())
			}
			changes = append(changes, kv)
		}
		if len(changes) == 0 {
			r.Fail("a revision has no changes")
		}
		im.Revisions = append(im.Revisions, changes)
	}
	if r.Bool() {
		im.Policy = auth.ReadEdit(r)
	}
	im.Switch, im.Keys = r.Bool(), readInt(r)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		im.Leases = append(im.Leases, Lease{ID: readInt(r), TTL: readInt(r)})
	}
	return im
}
