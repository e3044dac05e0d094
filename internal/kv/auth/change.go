package auth

import "go.etcd.io/etcd/api/v3/authpb"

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

// Adds reports whether c may make a policy larger. A new password is not counted.
func (c *Change) Adds() bool {
	return c.Op == AddUser || c.Op == GrantRole || c.Op == AddRole || c.Op == GrantPermission
}

// Decide reports whether c would change p, or why it is refused.
// A change with several faults gets the refusal that etcd would find first.
func (p *Policy) Decide(c *Change) (changes bool, _ Refusal) {
	var refusal Refusal
	switch c.Op {
	case Enable, Disable:
		if p.Enabled() == (c.Op == Enable) {
			return false, Allowed
		}
		refusal = p.checkSwitch(c)
	case AddUser, DeleteUser, ChangePassword, GrantRole, RevokeRole:
		refusal = p.checkUser(c)
	case AddRole, DeleteRole:
		refusal = p.checkRole(c)
	case GrantPermission, RevokePermission:
		refusal = p.checkPermission(c)
	default:
		return false, Allowed
	}
	return refusal == Allowed && !(c.Op == GrantRole && p.HasRole(c.User, c.Role)), refusal
}

func (p *Policy) checkSwitch(c *Change) Refusal {
	switch {
	case c.Op == Disable:
	case p.User(Root) == nil:
		return RootUserMissing
	case !p.HasRole(Root, Root):
		return RootRoleMissing
	}
	return Allowed
}

func (p *Policy) checkUser(c *Change) Refusal {
	exists := p.User(c.User) != nil
	demotesRoot := c.User == Root && (c.Op == DeleteUser || c.Op == RevokeRole && c.Role == Root)
	switch {
	case c.Op == AddUser && c.User == "":
		return UserEmpty
	case c.Op == AddUser && exists:
		return UserExists
	case p.Enabled() && demotesRoot:
		return InvalidManagement
	case c.Op != AddUser && !exists:
		return UserNotFound
	case c.Op == GrantRole && c.Role != Root && !p.roles.has(c.Role):
		return RoleNotFound
	case c.Op == RevokeRole && !p.HasRole(c.User, c.Role):
		return RoleNotGranted
	}
	return Allowed
}

func (p *Policy) checkRole(c *Change) Refusal {
	switch exists := p.roles.has(c.Role); {
	case c.Op == AddRole && c.Role == "":
		return RoleEmpty
	case c.Op == AddRole && exists:
		return RoleExists
	case c.Op == DeleteRole && p.Enabled() && c.Role == Root:
		return InvalidManagement
	case c.Op == DeleteRole && !exists:
		return RoleNotFound
	}
	return Allowed
}

func (p *Policy) checkPermission(c *Change) Refusal {
	switch r, exists := p.roles.get(c.Role); {
	case c.Permission == nil:
		return PermissionNotGiven
	case c.Op == GrantPermission && !holdsKeys(c.Permission):
		return InvalidManagement
	case !exists:
		return RoleNotFound
	case c.Op == RevokePermission && r.permissions.find(c.Permission.Key, c.Permission.RangeEnd) == nil:
		return PermissionNotGranted
	}
	return Allowed
}

// After returns the policy after c, parts of which it keeps. That is p itself unless Decide says that c changes it.
// Entries hold changes, so what one does to a policy is part of the stored format.
func (p *Policy) After(c *Change) *Policy {
	if changes, _ := p.Decide(c); !changes {
		return p
	}
	d := p.draft()
	if c.Op != Enable { // etcd does not count this one
		d.settings.Revision++
	}
	switch c.Op {
	case Enable:
		d.settings.Salt = c.Secret
	case Disable:
		d.settings.Salt = nil
	case AddUser:
		d.setUser(User{Name: c.User, Password: c.Secret, NoPassword: c.NoPassword})
	case DeleteUser:
		d.deleteUser(c.User)
	case ChangePassword:
		if u := *d.User(c.User); !u.NoPassword {
			u.Password = c.Secret
			d.setUser(u)
		}
	case GrantRole:
		d.grantRole(c.User, c.Role)
	case RevokeRole:
		d.revokeRole(c.User, c.Role)
	case AddRole:
		d.addRole(c.Role)
	case DeleteRole:
		d.revokeFromAll(c.Role)
		d.deleteRole(c.Role)
	case GrantPermission, RevokePermission:
		r := d.ownRole(c.Role)
		if d.removePermissions(r, c.Permission); c.Op == GrantPermission {
			d.addPermission(r, c.Permission)
		}
	}
	return &d.Policy
}
