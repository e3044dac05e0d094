package store

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func TestOnlyAUserWhoHadTheRightIsShownACompactedRevision(t *testing.T) {
	blind, seeing := put("key", ""), Put(&pb.PutRequest{Key: []byte("key"), PrevKv: true})
	change := func(l *leader, c auth.Change) {
		if v := l.propose(Proposal{Command: Command{Kind: KindAuth, Auth: &c}, Caller: auth.Node}); v.Err() != nil {
			t.Fatal(v.Err())
		}
	}
	grant := func(l *leader, access authpb.Permission_Type) {
		change(l, auth.Change{Op: auth.GrantPermission, Role: "alice", Permission: &authpb.Permission{PermType: access, Key: []byte("key")}})
	}
	goOn := func(*leader) {}
	reload := func(l *leader) {
		var err error
		if l.State, err = Load(l.AppendMeta(nil), nil); err != nil {
			t.Fatal(err)
		}
	}
	addManyRoles := func(l *leader) {
		for i := range erasMax {
			change(l, auth.Change{Op: auth.AddRole, Role: fmt.Sprint(i)})
		}
		if len(l.eras) > erasMax {
			t.Errorf("%d policies are kept", len(l.eras))
		}
	}
	for name, c := range map[string]struct {
		honest    bool
		digest    *Digest // in place of the receipt's own
		meanwhile func(*leader)
		shown     bool
	}{
		"a repeat after a snapshot":                          {true, nil, reload, true},
		"a repeat after many changes":                        {true, nil, addManyRoles, true},
		"a repeat under a private id, after a snapshot":      {true, new(seeing.Digest(true)), reload, true},
		"a repeat without a digest":                          {true, new(Digest), goOn, true},
		"another request":                                    {false, nil, goOn, false},
		"another request after a snapshot":                   {false, nil, reload, false},
		"another request after many changes":                 {false, nil, addManyRoles, false},
		"another request with the same digest":               {false, new(seeing.Digest(false)), goOn, false},
		"another request under a plain id, after a snapshot": {false, new(blind.Digest(false)), reload, false},
	} {
		l := newLeader()
		l.do(put("key", "secret")) // so the first copy sees a revision at which anyone might once read anything
		for _, user := range []string{auth.Root, "alice"} {
			change(l, auth.Change{Op: auth.AddUser, User: user})
			change(l, auth.Change{Op: auth.AddRole, Role: user})
			change(l, auth.Change{Op: auth.GrantRole, User: user, Role: user})
		}
		change(l, auth.Change{Op: auth.Enable, Secret: []byte("salt")})
		grant(l, authpb.Permission_WRITE)
		p := Proposal{Command: blind, ID: l.newID(1), Caller: auth.Caller{Name: "alice"}}
		if p.ID.Owner = p.Caller.Tag(); c.honest {
			grant(l, authpb.Permission_READWRITE)
			p.Command = seeing
		}
		l.pass(1)
		v, body := l.Decide(p, l.now)
		if c.digest != nil {
			body.Effects = (&effects{id: p.ID, verdict: v, digest: *c.digest}).append(nil)
		}
		l.log(body)
		l.propose(Proposal{Command: Command{Kind: KindCompact, Revision: l.Revision()}, Caller: auth.Node})
		grant(l, authpb.Permission_READWRITE)
		c.meanwhile(l)
		p.Command = seeing
		if oldest := l.OldestShown(&p); oldest <= v.Revision != c.shown || l.Compacted() <= v.Revision {
			t.Errorf("%s saw revision %d, and is shown %d; the compaction is at %d", name, v.Revision, oldest, l.Compacted())
		}
	}
}

func TestPastPoliciesHoldFewCopiesOfARole(t *testing.T) {
	l := newLeader()
	for i := range 300 {
		c := auth.Change{Op: auth.AddRole, Role: fmt.Sprint(i)}
		if v := l.propose(Proposal{Command: Command{Kind: KindAuth, Auth: &c}, Caller: auth.Node}); v.Err() != nil {
			t.Fatal(v.Err())
		}
	}
	if len(l.eras) > 20 {
		t.Errorf("%d policies are kept, and each may have its own copy of a role", len(l.eras))
	}
}
