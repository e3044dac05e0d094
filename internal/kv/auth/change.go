package auth

import (
	"bytes"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// An Op says what a Change asks for, and which of its fields count.
type Op uint8

// The ops.
const (
	Enable           Op = iota + 1 // Secret
	Disable                        // none
	AddUser                        // User, Secret, NoPassword
	DeleteUser                     // User
	ChangePassword                 // User, Secret
	GrantRole                      // User, Role
	RevokeRole                     // User, Role
	AddRole                        // Role
	DeleteRole                     // Role
	GrantPermission                // Role, Permission
	RevokePermission               // Role, Permission
	opEnd
)

// A Change is an administrator's request.
type Change struct {
	Op         Op
	User, Role string
	Secret     []byte // a password's hash or, for Enable, the new Salt
	NoPassword bool
	Permission *authpb.Permission
}

// An Edit is what a Change comes to: new settings, and the users and roles that it
// replaces. Those that are nil are deleted.
type Edit struct {
	Settings
	Users map[string]*authpb.User
	Roles map[string]*authpb.Role
}

// Apply returns the policy after e, parts of which it keeps.
func (p *Policy) Apply(e *Edit) *Policy {
	roles := make(map[string]*role, len(e.Roles))
	for name, definition := range e.Roles {
		if roles[name] = nil; definition != nil {
			roles[name] = newRole(definition)
		}
	}
	next := *p
	next.settings = e.Settings
	next.users.edit(e.Users)
	next.roles.edit(roles)
	return &next
}

// Whole returns the edit that makes p of the initial policy.
func (p *Policy) Whole() *Edit {
	e := newEdit(p.settings)
	for _, name := range p.Users() {
		e.Users[name] = p.User(name)
	}
	for _, name := range p.Roles() {
		e.Roles[name] = p.Role(name)
	}
	return e
}

func newEdit(s Settings) *Edit {
	return &Edit{Settings: s, Users: map[string]*authpb.User{}, Roles: map[string]*authpb.Role{}}
}

// Decide returns the edit that makes c, or nil if c is refused or would do nothing.
// A change with several faults gets the refusal that etcd would find first.
func (p *Policy) Decide(c *Change) (*Edit, Refusal) {
	e := newEdit(Settings{p.Revision() + 1, p.settings.Salt})
	var refusal Refusal
	switch c.Op {
	case Enable, Disable:
		return p.setEnabled(c)
	case AddUser:
		refusal = p.addUser(c, e)
	case DeleteUser, ChangePassword, GrantRole, RevokeRole:
		refusal = p.changeUser(c, e)
	case AddRole:
		refusal = p.addRole(c, e)
	case DeleteRole:
		refusal = p.deleteRole(c, e)
	case GrantPermission, RevokePermission:
		refusal = p.changeRole(c, e)
	}
	if refusal != Allowed || len(e.Users)+len(e.Roles) == 0 {
		return nil, refusal
	}
	return e, Allowed
}

func (p *Policy) setEnabled(c *Change) (*Edit, Refusal) {
	switch {
	case p.Enabled() == (c.Op == Enable):
		return nil, Allowed
	case c.Op == Disable:
		return newEdit(Settings{Revision: p.Revision() + 1}), Allowed
	case p.User(Root) == nil:
		return nil, RootUserMissing
	case !p.HasRole(Root, Root):
		return nil, RootRoleMissing
	}
	return newEdit(Settings{p.Revision(), c.Secret}), Allowed // etcd does not count this one
}

func (p *Policy) addUser(c *Change, e *Edit) Refusal {
	switch {
	case c.User == "":
		return UserEmpty
	case p.User(c.User) != nil:
		return UserExists
	}
	e.Users[c.User] = &authpb.User{Name: []byte(c.User), Password: c.Secret, Options: &authpb.UserAddOptions{NoPassword: c.NoPassword}}
	return Allowed
}

func (p *Policy) changeUser(c *Change, e *Edit) Refusal {
	if p.Enabled() && c.User == Root && (c.Op == DeleteUser || c.Op == RevokeRole && c.Role == Root) {
		return InvalidManagement
	}
	if p.User(c.User) == nil {
		return UserNotFound
	}
	u := proto.CloneOf(p.User(c.User))
	switch i, has := slices.BinarySearch(u.Roles, c.Role); c.Op {
	case DeleteUser:
		u = nil
	case ChangePassword:
		if !u.Options.GetNoPassword() {
			u.Password = c.Secret
		}
	case GrantRole:
		if c.Role != Root && p.Role(c.Role) == nil {
			return RoleNotFound
		} else if has {
			return Allowed
		}
		u.Roles = slices.Insert(u.Roles, i, c.Role)
	case RevokeRole:
		if !has {
			return RoleNotGranted
		}
		u.Roles = slices.Delete(u.Roles, i, i+1)
	}
	e.Users[c.User] = u
	return Allowed
}

func (p *Policy) addRole(c *Change, e *Edit) Refusal {
	switch {
	case c.Role == "":
		return RoleEmpty
	case p.Role(c.Role) != nil:
		return RoleExists
	}
	e.Roles[c.Role] = &authpb.Role{Name: []byte(c.Role)}
	return Allowed
}

func (p *Policy) deleteRole(c *Change, e *Edit) Refusal {
	switch {
	case p.Enabled() && c.Role == Root:
		return InvalidManagement
	case p.Role(c.Role) == nil:
		return RoleNotFound
	}
	e.Roles[c.Role] = nil
	for _, shard := range p.users {
		for name, u := range shard {
			if slices.Contains(u.Roles, c.Role) {
				p.changeUser(&Change{Op: RevokeRole, User: name, Role: c.Role}, e)
			}
		}
	}
	return Allowed
}

func (p *Policy) changeRole(c *Change, e *Edit) Refusal {
	subject := c.Permission
	switch {
	case subject == nil:
		return PermissionNotGiven
	case c.Op == GrantPermission && !holdsKeys(subject):
		return InvalidManagement
	case p.Role(c.Role) == nil:
		return RoleNotFound
	}
	before := p.Role(c.Role).KeyPermission
	after := slices.DeleteFunc(slices.Clone(before), func(other *authpb.Permission) bool {
		return bytes.Equal(other.Key, subject.Key) && bytes.Equal(other.RangeEnd, subject.RangeEnd)
	})
	if c.Op == GrantPermission {
		i := sort.Search(len(after), func(i int) bool { return bytes.Compare(after[i].Key, subject.Key) > 0 })
		after = slices.Insert(after, i, subject)
	} else if len(after) == len(before) {
		return PermissionNotGranted
	}
	e.Roles[c.Role] = &authpb.Role{Name: []byte(c.Role), KeyPermission: after}
	return Allowed
}

func holdsKeys(p *authpb.Permission) bool {
	return len(p.Key) > 0 && entry.RangeOf(p.Key, p.RangeEnd).Contains(p.Key)
}
