package auth_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// asEdit returns the whole users and roles that earlier releases logged for an accepted change.
func asEdit(p *auth.Policy, c auth.Change) *auth.Edit {
	e := p.Whole()
	e.Revision++
	without := func(roles []string) []string {
		return slices.DeleteFunc(roles, func(role string) bool { return role == c.Role })
	}
	switch u, r := e.Users[c.User], e.Roles[c.Role]; c.Op {
	case auth.AddUser:
		e.Users[c.User] = &authpb.User{Password: c.Secret, Options: &authpb.UserAddOptions{NoPassword: c.NoPassword}}
	case auth.DeleteUser:
		e.Users[c.User] = nil
	case auth.ChangePassword:
		if !u.Options.NoPassword {
			u.Password = c.Secret
		}
	case auth.GrantRole:
		u.Roles = append(u.Roles, c.Role)
	case auth.RevokeRole:
		u.Roles = without(u.Roles)
	case auth.AddRole:
		e.Roles[c.Role] = &authpb.Role{}
	case auth.DeleteRole:
		e.Roles[c.Role] = nil
		for _, u := range e.Users {
			u.Roles = without(u.Roles)
		}
	default:
		r.KeyPermission = slices.DeleteFunc(r.KeyPermission, func(p *authpb.Permission) bool {
			return bytes.Equal(p.Key, c.Permission.Key) && bytes.Equal(p.RangeEnd, c.Permission.RangeEnd)
		})
		if c.Op == auth.GrantPermission {
			r.KeyPermission = append(r.KeyPermission, c.Permission)
			slices.SortStableFunc(r.KeyPermission, func(a, b *authpb.Permission) int { return bytes.Compare(a.Key, b.Key) })
		}
	}
	r := codec.NewReader(e.Append(nil))
	return auth.ReadEdit(&r)
}

func TestAChangeDoesWhatItsWholeUsersAndRolesDid(t *testing.T) {
	name := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f", auth.Root})
	key := rapid.SliceOfN(rapid.ByteRange(0, 4), 0, 1)
	change := rapid.Custom(func(t *rapid.T) auth.Change {
		return auth.Change{
			Op:   rapid.SampledFrom([]auth.Op{auth.GrantPermission, auth.GrantRole, auth.AddRole, auth.AddUser, auth.RevokePermission, auth.RevokeRole, auth.ChangePassword, auth.DeleteRole, auth.DeleteUser}).Draw(t, "op"),
			User: name.Draw(t, "user"), Role: name.Draw(t, "role"), Secret: key.Draw(t, "secret"), NoPassword: rapid.Bool().Draw(t, "none"),
			Permission: &authpb.Permission{PermType: authpb.Permission_Type(rapid.IntRange(0, 2).Draw(t, "type")), Key: key.Draw(t, "key"), RangeEnd: key.Draw(t, "end")},
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		p, replayed, was := enabled, enabled, map[*auth.Policy][]byte{}
		for _, c := range rapid.SliceOfN(change, 200, 400).Draw(t, "changes") {
			if changes, _ := p.Decide(&c); changes {
				p, replayed = after(p, c), replayed.Apply(asEdit(replayed, c))
			}
			if was[p] = p.Whole().Append(nil); !bytes.Equal(was[p], replayed.Whole().Append(nil)) || p.MemoryBytes() != replayed.MemoryBytes() {
				t.Fatalf("after %+v: %v of %d bytes, and not %v of %d", c, p.Whole(), p.MemoryBytes(), replayed.Whole(), replayed.MemoryBytes())
			}
		}
		for old, encoded := range was {
			if !bytes.Equal(old.Whole().Append(nil), encoded) {
				t.Fatalf("the policy of revision %d has changed since", old.Revision())
			}
		}
	})
}

func prefix(name string) *authpb.Permission {
	return &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(name + "/"), RangeEnd: []byte(name + "0")}
}

// fleets are ways to give one more machine its rights.
var fleets = map[string]func(name string) []auth.Change{
	"one role with many prefixes": func(name string) []auth.Change {
		return []auth.Change{{Op: auth.GrantPermission, Role: "fleet", Permission: prefix(name)}}
	},
	"one role with many ranges from one key": func(name string) []auth.Change {
		return []auth.Change{{Op: auth.GrantPermission, Role: "fleet", Permission: &authpb.Permission{Key: []byte("a"), RangeEnd: []byte(name)}}}
	},
	"many users in one role": func(name string) []auth.Change {
		return []auth.Change{{Op: auth.AddUser, User: name}, {Op: auth.GrantRole, User: name, Role: "fleet"}}
	},
	"one user with many roles": func(name string) []auth.Change {
		return []auth.Change{{Op: auth.AddRole, Role: name}, {Op: auth.GrantPermission, Role: name, Permission: prefix(name)}, {Op: auth.GrantRole, User: "alice", Role: name}}
	},
	"a user and a role for each": func(name string) []auth.Change {
		return []auth.Change{
			{Op: auth.AddUser, User: name}, {Op: auth.AddRole, Role: name},
			{Op: auth.GrantPermission, Role: name, Permission: prefix(name)}, {Op: auth.GrantRole, User: name, Role: name},
		}
	},
}

func heap() (m runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m
}

func TestAMachinesRightsCostAboutTheSameHoweverLargeTheFleet(t *testing.T) {
	for shape, rights := range fleets {
		p, machines := after(enabled, auth.Change{Op: auth.AddRole, Role: "fleet"}), 0
		add := func(n int) (allocated uint64) {
			before := heap().TotalAlloc
			for range n {
				p, machines = after(p, rights(fmt.Sprint("machine", machines))...), machines+1
			}
			return heap().TotalAlloc - before
		}
		before := heap().HeapAlloc
		add(200)
		early := add(200)
		add(10_000)
		if late := add(200); late > 2*early {
			t.Errorf("%s: 200 machines took %d bytes at first, and %d in the end", shape, early, late)
		}
		if live := int64(heap().HeapAlloc - before); live > p.MemoryBytes()*5/4 || live < p.MemoryBytes()/2 {
			t.Errorf("%s: %d bytes count as %d", shape, live, p.MemoryBytes())
		}
	}
}
