package auth_test

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/test/known"
)

func TestDeletingARoleTakesNoMoreWorkForManyUsersThanForFew(t *testing.T) {
	known.Bug(t, "roles-1", "allocations for")
	cost := func(users int) float64 {
		p := fleet(users)
		return testing.AllocsPerRun(1, func() { p.After(&auth.Change{Op: auth.DeleteRole, Role: "users"}) })
	}
	if few, many := cost(10), cost(1000); many > 10*few {
		t.Errorf("it takes %v allocations for 1,000 users, and %v for 10", many, few)
	}
}

// fleet returns a policy with a role that has so many users, and another that has as many permissions.
func fleet(size int) *auth.Policy {
	p := after(auth.Initial(), auth.Change{Op: auth.AddRole, Role: "users"}, auth.Change{Op: auth.AddRole, Role: "permissions"})
	for i := range size {
		name := fmt.Sprint("machine", i*7919%size)
		p = after(p, auth.Change{Op: auth.AddUser, User: name, NoPassword: true}, auth.Change{Op: auth.GrantRole, User: name, Role: "users"},
			auth.Change{Op: auth.GrantPermission, Role: "permissions", Permission: &authpb.Permission{Key: []byte(name)}})
	}
	return p
}

// A role is deleted within one step of every node, however many users or permissions it has.
func BenchmarkDeletingARoleOfAFleet(b *testing.B) {
	p := fleet(120_000)
	for _, role := range []string{"users", "permissions"} {
		b.Run(role, func(b *testing.B) {
			for b.Loop() {
				p.After(&auth.Change{Op: auth.DeleteRole, Role: role})
			}
		})
	}
}
