// Package auth is etcd's users, roles and permissions: who a caller is, and what
// they may do. A Policy is part of the replicated state.
//
// The leader checks a Change (Decide) and logs it, and every node then makes it (After).
// A policy shares all but a few tree nodes with the one before it, so neither the
// entry nor the work grows with the policy. The package has no clock, randomness or
// I/O, and never hashes a password: it is given the hash.
package auth

import (
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Root names the role that may do anything, and the user who must have it.
const Root = "root"

// A Policy is immutable, and so is all that its methods return.
type Policy struct {
	settings Settings
	users    table[*User]
	roles    table[*role]

	members     table[nameSet] // the users who have each role
	permissions permissionSet  // of all the roles
	bytes       int64
	edition     edition
}

// A User is one who can sign in.
type User struct {
	Name       string
	Password   []byte // its hash, which may be Stamped
	NoPassword bool
	roles      nameSet
}

// Roles returns the names of u's roles, sorted.
func (u *User) Roles() []string { return u.roles.names() }

// HasRoles reports whether there is such a user, with any role.
func (u *User) HasRoles() bool { return u != nil && u.roles.len > 0 }

type role struct {
	name        string
	permissions permissionSet
	granted     uint64 // the last serial of its permissions
}

func (r *role) definition() *authpb.Role {
	return &authpb.Role{Name: []byte(r.name), KeyPermission: r.permissions.list()}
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

// MemoryBytes estimates the memory that the users and roles take.
func (p *Policy) MemoryBytes() int64 { return p.bytes }

// User returns the named user, or nil.
func (p *Policy) User(name string) *User {
	u, _ := p.users.get(name)
	return u
}

// Role returns the named role, or nil. It lists all the role's permissions anew.
func (p *Policy) Role(name string) *authpb.Role {
	if r, found := p.roles.get(name); found {
		return r.definition()
	}
	return nil
}

// Users returns the users' names, sorted.
func (p *Policy) Users() []string { return p.users.names() }

// Roles returns the roles' names, sorted.
func (p *Policy) Roles() []string { return p.roles.names() }

// MayEnter refuses a caller who is anonymous, or whose token has lost its worth.
func (p *Policy) MayEnter(c Caller) Refusal {
	if !p.Enabled() {
		return Allowed
	}
	return p.mayEnterAs(c, p.User(c.Name))
}

// mayEnterAs is MayEnter while authentication is on, given the user of c's name, or nil.
func (p *Policy) mayEnterAs(c Caller, u *User) Refusal {
	switch {
	case c.Name == "":
		return UserEmpty
	case c.password != 0 && c.password != p.fingerprint(u):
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
	u := p.User(user)
	return u != nil && u.roles.has(role)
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
	if !p.Enabled() {
		return nil, Allowed
	}
	u := p.User(c.Name)
	switch refusal := p.mayEnterAs(c, u); {
	case refusal != Allowed:
		return nil, refusal
	case u == nil:
		return nil, PermissionDenied
	case u.roles.has(Root):
		return nil, Allowed
	}
	if found := p.permissionOf(u, access, key); found != nil {
		return found.end, Allowed
	}
	return nil, PermissionDenied
}

// fewRoles are looked through in about the time that it takes to search all permissions.
const fewRoles = 4

// permissionOf returns a permission that gives u an access to key, or nil. A user may have a role for each machine of a fleet, and
// a key may be in each of those roles. So it looks through the permissions for the key or through the user's roles, whichever are fewer.
func (p *Policy) permissionOf(u *User, access Access, key []byte) *permission {
	if looks := u.roles.len; looks > fewRoles {
		var held *role
		sawAll := giving(p.permissions.root, access, key, func(some *permission) bool {
			if looks--; u.roles.has(some.role) {
				held, _ = p.roles.get(some.role)
			}
			return held == nil && looks > 0
		})
		if held != nil {
			return held.permissions.furthestFrom(access, key)
		} else if sawAll {
			return nil
		}
	}
	for held := range u.roles.all() {
		if r, exists := p.roles.get(held.name); exists {
			if found := r.permissions.furthestFrom(access, key); found != nil {
				return found
			}
		}
	}
	return nil
}
