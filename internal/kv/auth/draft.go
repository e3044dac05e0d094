package auth

import (
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// What each part of a policy takes in memory, beside its names, keys and hashes.
const (
	userOverheadBytes       = 160
	roleOverheadBytes       = 112
	membershipOverheadBytes = 160
	permissionOverheadBytes = 288
)

// A draft is the next policy, which nobody else has seen yet. Its methods keep the indexes and the size in step.
// Each takes logarithmic time for every user, role, membership or permission that it adds or removes.
type draft struct{ Policy }

func (p *Policy) draft() *draft {
	d := &draft{*p}
	d.edition++
	return d
}

func (u *User) bytes() int64 { return int64(userOverheadBytes + len(u.Name) + len(u.Password)) }

func (p *permission) bytes() int64 {
	return int64(permissionOverheadBytes + len(p.key) + max(len(p.rangeEnd), len(p.end)))
}

func membershipBytes(user, role string) int64 {
	return int64(membershipOverheadBytes + len(user) + len(role))
}

// setUser adds or replaces a user, but not their place among the members of roles.
func (d *draft) setUser(u User) {
	if old := d.User(u.Name); old != nil {
		d.bytes -= old.bytes()
	}
	d.bytes += u.bytes()
	d.users.set(d.edition, u.Name, &u)
}

func (d *draft) deleteUser(name string) {
	if u := d.User(name); u != nil {
		for _, role := range u.Roles() {
			d.revokeRole(name, role)
		}
		d.bytes -= u.bytes()
		d.users.delete(d.edition, name)
	}
}

// grantRole needs the user to exist, but not the role.
func (d *draft) grantRole(user, role string) {
	u := *d.User(user)
	if u.roles.has(role) {
		return
	}
	u.roles.set(d.edition, role, struct{}{})
	d.setUser(u)
	members, _ := d.members.get(role)
	members.set(d.edition, u.Name, struct{}{})
	d.members.set(d.edition, role, members)
	d.bytes += membershipBytes(user, role)
}

// revokeRole needs the user to have the role.
func (d *draft) revokeRole(user, role string) {
	u := *d.User(user)
	u.roles.delete(d.edition, role)
	d.setUser(u)
	members, _ := d.members.get(role)
	if members.delete(d.edition, user); members.len == 0 {
		d.members.delete(d.edition, role)
	} else {
		d.members.set(d.edition, role, members)
	}
	d.bytes -= membershipBytes(user, role)
}

// revokeFromAll is revokeRole for each member, in one pass over the users.
func (d *draft) revokeFromAll(role string) {
	members, _ := d.members.get(role)
	d.users.update(d.edition, members.names(), func(old *User) *User {
		u := *old
		u.roles.delete(d.edition, role)
		d.bytes -= membershipBytes(u.Name, role)
		return &u
	})
	d.members.delete(d.edition, role)
}

func (d *draft) addRole(name string) {
	d.roles.set(d.edition, name, &role{name: name})
	d.bytes += int64(roleOverheadBytes + len(name))
}

// deleteRole leaves the role's members as they are.
func (d *draft) deleteRole(name string) {
	if r, found := d.roles.get(name); found {
		for p := range r.permissions.all() {
			d.permissions.remove(d.edition, p)
			d.bytes -= p.bytes()
		}
		d.roles.delete(d.edition, name)
		d.bytes -= int64(roleOverheadBytes + len(name))
	}
}

// ownRole returns a role that exists, to be changed.
func (d *draft) ownRole(name string) *role {
	old, _ := d.roles.get(name)
	r := *old
	d.roles.set(d.edition, r.name, &r)
	return &r
}

// addPermission keeps granted's keys.
func (d *draft) addPermission(r *role, granted *authpb.Permission) {
	r.granted++
	p := interval{permission: &permission{
		key: granted.Key, rangeEnd: granted.RangeEnd, kind: granted.PermType,
		end: entry.RangeOf(granted.Key, granted.RangeEnd).End, role: r.name, serial: r.granted,
	}}
	r.permissions.put(d.edition, p)
	d.permissions.put(d.edition, p)
	d.bytes += p.bytes()
}

// removePermissions removes those that were granted for just the range of like.
func (d *draft) removePermissions(r *role, like *authpb.Permission) {
	for p := r.permissions.find(like.Key, like.RangeEnd); p != nil; p = r.permissions.find(like.Key, like.RangeEnd) {
		r.permissions.remove(d.edition, interval{permission: p})
		d.permissions.remove(d.edition, interval{permission: p})
		d.bytes -= p.bytes()
	}
}
