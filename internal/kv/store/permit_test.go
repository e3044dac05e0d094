package store_test

import (
	"bytes"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func TestUsersAndTheOwnersOfRequestsSurviveTheWireAndASnapshot(t *testing.T) {
	state := store.Empty()
	decide := func(user string, nonce byte, c store.Command) store.Result {
		t.Helper()
		caller := auth.Caller{Name: user}
		id := store.RequestID{Nonce: [16]byte{nonce}, Since: 1, Owner: caller.Tag()}
		p, err := store.DecodeProposal(store.Proposal{Command: c, ID: id, Caller: caller}.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		v, body := state.Decide(p, entry.Stamp{})
		if body != nil {
			e := entry.Next(state.Position(), 1, entry.Stamp{}, *body)
			if recorded, _, _ := store.DedupRecordOf(e); recorded != id {
				t.Errorf("the receipt is for %v, not %v", recorded, id)
			}
			after, _ := state.Apply(e)
			meta := after.AppendMeta(nil)
			if state, err = store.Load(meta, nil); err != nil || !bytes.Equal(meta, state.AppendMeta(nil)) {
				t.Fatal("the snapshot differs:", err)
			}
		}
		return v
	}
	change := func(c auth.Change) store.Command { return store.Command{Kind: store.KindAuth, Auth: &c} }
	enable, fence := change(auth.Change{Op: auth.Enable, Secret: []byte("secret")}), store.Command{Kind: store.KindFence}
	decide("", 1, change(auth.Change{Op: auth.AddUser, User: auth.Root}))
	decide("", 2, change(auth.Change{Op: auth.GrantRole, User: auth.Root, Role: auth.Root}))
	decide("", 3, enable)
	for _, c := range []struct {
		claim string
		got   store.Result
		want  bool
	}{
		{"the repeat of a request that shut its sender out succeeds", decide("", 3, enable), true},
		{"a new request from them succeeds", decide("", 4, enable), false},
		{"a user is told of a request from before there were users", decide(auth.Root, 1, fence), true},
		{"root adds a role", decide(auth.Root, 5, change(auth.Change{Op: auth.AddRole, Role: "r"})), true},
		{"another is told of it", decide("alice", 5, fence), false},
		{"root is told of it", decide(auth.Root, 5, fence), true},
	} {
		if c.got.Succeeded != c.want {
			t.Errorf("%s: %+v", c.claim, c.got)
		}
	}
}

// Key leases count against the quota, and outlast whoever was granted them.
func TestSomeoneWhoIsShutOutIsGrantedNoLease(t *testing.T) {
	state := store.Empty()
	decide := func(caller auth.Caller, c store.Command) store.Result {
		v, body := state.Decide(store.Proposal{Command: c, Caller: caller}, entry.Stamp{})
		if body != nil {
			state, _ = state.Apply(entry.Next(state.Position(), 1, entry.Stamp{}, *body))
		}
		return v
	}
	for _, c := range []auth.Change{
		{Op: auth.AddUser, User: auth.Root}, {Op: auth.GrantRole, User: auth.Root, Role: auth.Root}, {Op: auth.AddRole, Role: "r"},
		{Op: auth.AddUser, User: "alice"}, {Op: auth.GrantRole, User: "alice", Role: "r"}, {Op: auth.AddUser, User: "roleless"},
		{Op: auth.Enable, Secret: []byte("secret")},
	} {
		decide(auth.Node, store.Command{Kind: store.KindAuth, Auth: &c})
	}
	for i, c := range []struct {
		name                 string
		mayGrant, mayResolve bool
	}{{"alice", true, true}, {"roleless", false, true}, {"deleted", false, false}} {
		granted := decide(auth.Caller{Name: c.name}, store.Command{Kind: store.KindGrant, Lease: int64(1 + i), TTL: 60})
		resolved := decide(auth.Caller{Name: c.name}, store.Command{Kind: store.KindFence})
		if granted.Succeeded != c.mayGrant || (resolved.Refusal == store.Fenced) != c.mayResolve {
			t.Errorf("%s's grant is %v, and Resolve %v", c.name, granted.Refusal, resolved.Refusal)
		}
	}
}
