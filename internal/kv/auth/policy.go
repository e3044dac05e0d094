// Package auth is etcd's users, roles and permissions: who a caller is, and what
// they may do. A Policy is part of the replicated state.
//
// As with keys, the leader turns a Change into an Edit (Decide), which every node
// applies (Apply). The package has no clock, randomness or I/O, and never hashes a
// password: it is given the hash.
package auth

import (
	"bytes"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Root names the role that may do anything, and the user who must have it.
const Root = "root"

// A Policy is immutable, and so is all that its methods return.
type Policy struct {
	settings Settings
	users    table[authpb.User]
	roles    table[role]
}

// Settings are all of a Policy but its users and roles.
type Settings struct {
	// Revision counts changes, as etcd does.
	Revision uint64
	// Salt is drawn anew each time that authentication is turned on, which ends all
	// tokens. Authentication is on while there is one. It is no help in making a token.
	Salt []byte
}

var initial = &Policy{settings: Settings{Revision: 1}}

// Initial returns the policy of a new cluster: off, with no users or roles.
func Initial() *Policy { return initial }

// Enabled reports whether authentication is on. While it is off, all is allowed.
func (p *Policy) Enabled() bool { return len(p.settings.Salt) > 0 }

// Salt returns the Settings' Salt.
func (p *Policy) Salt() []byte { return p.settings.Salt }

// Revision returns the revision of the users and roles, which is not that of keys.
func (p *Policy) Revision() uint64 { return p.settings.Revision }

// Precedes reports whether p is older than a policy of the same lineage. Turning authentication on takes no revision.
func (p *Policy) Precedes(revision uint64, enabled bool) bool {
	return p.Revision() < revision || p.Revision() == revision && enabled && !p.Enabled()
}

// User returns the named user, or nil. Its roles are sorted.
func (p *Policy) User(name string) *authpb.User { return p.users.get(name) }

// Role returns the named role, or nil.
func (p *Policy) Role(name string) *authpb.Role {
	if r := p.roles.get(name); r != nil {
		return r.Role
	}
	return nil
}

// Users returns the users' names, sorted.
func (p *Policy) Users() []string { return p.users.names() }

// Roles returns the roles' names, sorted.
func (p *Policy) Roles() []string { return p.roles.names() }

// An Access is a way to use a key.
type Access int

// The accesses.
const (
	Read Access = iota
	Write
)

// A role has, for each Access, the keys that it covers.
type role struct {
	*authpb.Role
	covers [2]keySet
}

func newRole(definition *authpb.Role) *role {
	r := &role{Role: definition}
	byKey := func(a, b *authpb.Permission) int { return bytes.Compare(a.Key, b.Key) }
	for _, p := range slices.SortedFunc(slices.Values(r.KeyPermission), byKey) {
		if len(p.Key) == 0 { // which only an import brings: older etcd takes it, and to etcd it is past every key
			continue
		}
		keys := entry.RangeOf(p.Key, p.RangeEnd)
		if p.PermType == authpb.Permission_READ || p.PermType == authpb.Permission_READWRITE {
			r.covers[Read].add(keys)
		}
		if p.PermType == authpb.Permission_WRITE || p.PermType == authpb.Permission_READWRITE {
			r.covers[Write].add(keys)
		}
	}
	return r
}

// A keySet is sorted ranges with gaps between them.
type keySet []entry.KeyRange

// add takes ranges in the order of their starts.
func (s *keySet) add(r entry.KeyRange) {
	if n := len(*s); n == 0 || !reaches((*s)[n-1].End, r.Start) {
		*s = append(*s, r)
	} else if last := &(*s)[n-1]; !reaches(last.End, r.End) {
		last.End = r.End
	}
}

// around returns the range that holds key, if any does.
func (s keySet) around(key []byte) (entry.KeyRange, bool) {
	i := sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Start, key) > 0 })
	if i == 0 {
		return entry.KeyRange{}, false
	}
	return s[i-1], s[i-1].Contains(key)
}

// reaches reports whether end is at or past goal. Nil is past every key.
func reaches(end, goal []byte) bool {
	return end == nil || goal != nil && bytes.Compare(end, goal) >= 0
}

// MayEnter refuses a caller who is anonymous, or whose token has lost its worth.
func (p *Policy) MayEnter(c Caller) Refusal {
	switch {
	case !p.Enabled():
		return Allowed
	case c.Name == "":
		return UserEmpty
	case c.password != 0 && c.password != p.fingerprint(p.User(c.Name)):
		return InvalidToken
	}
	return Allowed
}

// MayAdminister refuses a caller without the root role.
func (p *Policy) MayAdminister(c Caller) Refusal {
	switch refusal := p.MayEnter(c); {
	case refusal != Allowed || !p.Enabled():
		return refusal
	case p.User(c.Name) == nil:
		return UserNotFound
	case !p.HasRole(c.Name, Root):
		return PermissionDenied
	}
	return Allowed
}

// HasRole reports whether there is such a user, with that role.
func (p *Policy) HasRole(user, role string) bool {
	_, has := slices.BinarySearch(p.User(user).GetRoles(), role)
	return has
}

// May refuses a caller whose roles, taken together, do not cover all the keys.
func (p *Policy) May(c Caller, access Access, keys entry.KeyRange) Refusal {
	for from := keys.Start; ; {
		end, refusal := p.Reach(c, access, from)
		if refusal != Allowed || reaches(end, keys.End) {
			return refusal
		}
		from = end
	}
}

// Reach is May for one key. It also returns the end of a range from that key on, in all
// of which the caller has that access. A nil end is past every key.
func (p *Policy) Reach(c Caller, access Access, key []byte) (end []byte, _ Refusal) {
	if refusal := p.MayEnter(c); refusal != Allowed || !p.Enabled() || p.HasRole(c.Name, Root) {
		return nil, refusal
	}
	for _, name := range p.User(c.Name).GetRoles() {
		if r := p.roles.get(name); r != nil {
			if covered, ok := r.covers[access].around(key); ok {
				return covered.End, Allowed
			}
		}
	}
	return nil, PermissionDenied
}
