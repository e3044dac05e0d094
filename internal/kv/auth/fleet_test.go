package auth_test

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A role is deleted within one step of every node, however many users or permissions it has.
func BenchmarkDeletingARoleOfAFleet(b *testing.B) {
	p := after(auth.Initial(), auth.Change{Op: auth.AddRole, Role: "users"}, auth.Change{Op: auth.AddRole, Role: "permissions"})
	for i := range 120_000 {
		name := fmt.Sprint("machine", i*7919%120_000)
		p = after(p, auth.Change{Op: auth.AddUser, User: name, NoPassword: true}, auth.Change{Op: auth.GrantRole, User: name, Role: "users"},
			auth.Change{Op: auth.GrantPermission, Role: "permissions", Permission: &authpb.Permission{Key: []byte(name)}})
	}
	for _, role := range []string{"users", "permissions"} {
		b.Run(role, func(b *testing.B) {
			for b.Loop() {
				p.After(&auth.Change{Op: auth.DeleteRole, Role: role})
			}
		})
	}
}
