package auth

import "go.etcd.io/etcd/api/v3/authpb"

// An Edit is new settings, and whole users and roles that replace those of their names. Those that are nil are deleted.
// Snapshots and imports have edits, and so have the entries of earlier releases.
type Edit struct {
	Settings
	Users map[string]*authpb.User
	Roles map[string]*authpb.Role
}

func newEdit(s Settings) *Edit {
	return &Edit{Settings: s, Users: map[string]*authpb.User{}, Roles: map[string]*authpb.Role{}}
}

// Apply returns the policy after e, parts of which it keeps.
func (p *Policy) Apply(e *Edit) *Policy {
	d := p.draft()
	d.settings = e.Settings
	for name, u := range e.Users {
		if d.deleteUser(name); u != nil {
			d.setUser(User{Name: name, Password: u.Password, NoPassword: u.Options.GetNoPassword()})
			for _, role := range u.Roles {
				d.grantRole(name, role)
			}
		}
	}
	for name, definition := range e.Roles {
		if d.deleteRole(name); definition != nil {
			d.addRole(name)
			r := d.ownRole(name)
			for _, granted := range definition.KeyPermission {
				d.addPermission(r, granted)
			}
		}
	}
	return &d.Policy
}

// Whole returns the edit that makes p of the initial policy.
func (p *Policy) Whole() *Edit {
	e := newEdit(p.settings)
	for item := range p.users.all() {
		u := item.value
		e.Users[u.Name] = &authpb.User{Name: []byte(u.Name), Password: u.Password, Roles: u.Roles(), Options: &authpb.UserAddOptions{NoPassword: u.NoPassword}}
	}
	for item := range p.roles.all() {
		e.Roles[item.name] = item.value.definition()
	}
	return e
}
