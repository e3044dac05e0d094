package auth_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// after makes changes as the nodes do, through their encoding.
func after(p *auth.Policy, changes ...auth.Change) *auth.Policy {
	for _, c := range changes {
		r := codec.NewReader(c.Append(nil))
		p = p.After(auth.ReadChange(&r))
	}
	return p
}

var enabled = after(auth.Initial(),
	auth.Change{Op: auth.AddUser, User: auth.Root},
	auth.Change{Op: auth.GrantRole, User: auth.Root, Role: auth.Root},
	auth.Change{Op: auth.AddUser, User: "alice", Secret: []byte("hash")},
	auth.Change{Op: auth.Enable, Secret: []byte("secret")})

func TestARangeIsAllowedJustIfEachOfItsKeysIs(t *testing.T) {
	// These stand for all keys: each bound, and one in each gap between two.
	var bounds, keys [][]byte
	for _, letter := range "abcdef" {
		bounds = append(bounds, []byte{byte(letter)}, []byte{byte(letter), 0})
		keys = append(keys, []byte{byte(letter)}, []byte{byte(letter), 0}, []byte{byte(letter), 1})
	}
	bound := rapid.SampledFrom(bounds)
	end := rapid.OneOf(bound, bound, rapid.SampledFrom([][]byte{nil, {0}}))
	rapid.Check(t, func(t *rapid.T) {
		p := enabled
		var granted []*authpb.Permission
		for i := range rapid.IntRange(0, 7).Draw(t, "roles") {
			role := fmt.Sprint(i)
			p = after(p, auth.Change{Op: auth.AddRole, Role: role}, auth.Change{Op: auth.GrantRole, User: "alice", Role: role})
			for range rapid.IntRange(0, 4).Draw(t, "permissions") {
				kind := authpb.Permission_Type(rapid.IntRange(0, 3).Draw(t, "type"))
				permission := &authpb.Permission{PermType: kind, Key: bound.Draw(t, "key"), RangeEnd: end.Draw(t, "end")}
				p = after(p, auth.Change{Op: auth.GrantPermission, Role: role, Permission: permission})
			}
			granted = append(granted, p.Role(role).KeyPermission...)
		}
		asked := entry.RangeOf(bound.Draw(t, "key"), end.Draw(t, "end"))
		for access, kind := range map[auth.Access]authpb.Permission_Type{auth.Read: authpb.Permission_READ, auth.Write: authpb.Permission_WRITE} {
			want := true
			for _, key := range keys {
				covered := false
				for _, g := range granted {
					covered = covered || (g.PermType == kind || g.PermType == authpb.Permission_READWRITE) && entry.RangeOf(g.Key, g.RangeEnd).Contains(key)
				}
				want = want && (covered || !asked.Contains(key) && !bytes.Equal(key, asked.Start))
			}
			if got := p.May(auth.Caller{Name: "alice"}, access, asked); (got == auth.Allowed) != want {
				t.Fatalf("%v of %q with %v: %v", kind, asked, granted, got.Err())
			}
		}
	})
}

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestATokenLastsUntilItsReasonEnds(t *testing.T) {
	token, _ := auth.ParseToken(enabled.Token(enabled.User("alice"), 1, signingKey))
	for name, c := range map[string]struct {
		changes []auth.Change
		good    bool
	}{
		"another's change": {[]auth.Change{{Op: auth.AddUser, User: "bob"}}, true},
		"a new password":   {[]auth.Change{{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")}}, false},
		"deletion":         {[]auth.Change{{Op: auth.DeleteUser, User: "alice"}}, false},
		"a namesake":       {[]auth.Change{{Op: auth.DeleteUser, User: "alice"}, {Op: auth.AddUser, User: "alice"}}, false},
		"off and on":       {[]auth.Change{{Op: auth.Disable}, {Op: auth.Enable, Secret: []byte("new")}}, false},
	} {
		if got := after(enabled, c.changes...).MayEnter(token.Caller); (got == auth.Allowed) != c.good {
			t.Errorf("%s: a token gets %v", name, got.Err())
		}
	}
}

func TestNoPartOfATokenCanBeChanged(t *testing.T) {
	token := enabled.Token(enabled.User("alice"), 1, signingKey)
	passes := func(text string) bool {
		token, ok := auth.ParseToken(text)
		return ok && token.Signed()
	}
	if !passes(token) {
		t.Errorf("%s does not pass", token)
	}
	for i := range len(token) - 1 { // the last character has bits to spare
		forged := []byte(token)
		if forged[i] = 'A'; string(forged) == token {
			forged[i] = 'B'
		}
		if passes(string(forged)) {
			t.Errorf("%s passes for %s", forged, token)
		}
	}
}

func TestAChangeLeavesTheOldPolicyAlone(t *testing.T) {
	grant := auth.Change{Op: auth.GrantPermission, Role: "r", Permission: &authpb.Permission{Key: []byte("a")}}
	p := after(enabled, auth.Change{Op: auth.AddRole, Role: "r"}, auth.Change{Op: auth.GrantRole, User: "alice", Role: "r"}, grant)
	before := p.Whole().Append(nil)
	grant.Op = auth.RevokePermission
	next := after(p, grant, auth.Change{Op: auth.DeleteRole, Role: "r"})
	if !bytes.Equal(before, p.Whole().Append(nil)) || next.HasRole("alice", "r") || next.Role("r") != nil {
		t.Errorf("before: %v\nafter: %v", p.Whole(), next.Whole())
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(enabled.Whole().Append(nil))
	f.Add((&auth.Change{Op: auth.GrantPermission, Role: "r", Permission: &authpb.Permission{Key: []byte("a")}}).Append(nil))
	f.Add([]byte(enabled.Token(enabled.User("alice"), 1, signingKey)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if token, ok := auth.ParseToken(string(b)); ok && token.Signed() && token.Caller.Name != "alice" {
			t.Error("a token was made without a key")
		}
		r := codec.NewReader(b)
		if c := auth.ReadChange(&r); r.Err() == nil {
			after(enabled, *c)
		}
		r = codec.NewReader(b)
		if e := auth.ReadEdit(&r); r.Err() == nil {
			enabled.Apply(e).May(auth.Caller{Name: "alice"}, auth.Read, entry.KeyRange{})
		}
	})
}

// BenchmarkFleet has a user and a role for each of 12,000 machines.
func BenchmarkFleet(b *testing.B) {
	p := enabled
	for i := range 12_000 {
		name := fmt.Sprint("m", i)
		own := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(name + "/"), RangeEnd: []byte(name + "0")}
		p = after(p, auth.Change{Op: auth.AddUser, User: name}, auth.Change{Op: auth.AddRole, Role: name},
			auth.Change{Op: auth.GrantRole, User: name, Role: name}, auth.Change{Op: auth.GrantPermission, Role: name, Permission: own})
	}
	text, key := p.Token(p.User("m7"), 1, signingKey), entry.RangeOf([]byte("m7/task"), nil)
	token, _ := auth.ParseToken(text)
	for name, f := range map[string]func(){
		"signing":     func() { p.Token(p.User("m7"), 1, signingKey) },
		"signature":   func() { token.Signed() },
		"known token": func() { t, _ := auth.ParseToken(text); t.ID(); p.MayEnter(t.Caller) },
		"permission":  func() { p.May(token.Caller, auth.Write, key) },
		"change":      func() { after(p, auth.Change{Op: auth.ChangePassword, User: "m7"}) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f()
			}
		})
	}
}

func TestAnImportedPermissionWithoutAKeyGrantsNothing(t *testing.T) {
	e := after(enabled, auth.Change{Op: auth.AddRole, Role: "r"}, auth.Change{Op: auth.GrantRole, User: "alice", Role: "r"}).Whole()
	for _, end := range []string{"\x00", "t"} {
		e.Roles["r"] = &authpb.Role{Name: []byte("r"), KeyPermission: []*authpb.Permission{
			{PermType: authpb.Permission_READWRITE, RangeEnd: []byte(end)},
			{PermType: authpb.Permission_READWRITE, Key: []byte("own")},
		}}
		p := auth.Initial().Apply(e)
		for key, want := range map[string]auth.Refusal{"own": auth.Allowed, "secret": auth.PermissionDenied} {
			for _, access := range []auth.Access{auth.Read, auth.Write} {
				if got := p.May(auth.Caller{Name: "alice"}, access, entry.RangeOf([]byte(key), nil)); got != want {
					t.Errorf("with the end %q, %s got %v", end, key, got.Err())
				}
			}
		}
	}
}
