package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func TestTheShortcutDecidesAsTheGeneralRuleDoesOrDeclines(t *testing.T) {
	l, random := newLeader(), rand.New(rand.NewPCG(1, 1))
	l.propose(Proposal{Command: grant(7, 600)})
	var operands Operands
	var ids []RequestID
	taken, rarely := 0, func() bool { return random.IntN(20) == 0 }
	for i := range 6000 {
		key, revision := fmt.Sprint(random.IntN(20)), int64(0)
		if kv := l.Get([]byte(key)); kv != nil && !rarely() {
			revision = kv.ModRevision
		}
		value := bytes.Repeat([]byte{byte(i)}, random.IntN(2)*random.IntN(600))
		c, _ := DecodeTxn(usualWrites(key, revision, value)[1+random.IntN(2)], 3)
		switch {
		case rarely():
			c = Put(&pb.PutRequest{Key: []byte(key), Value: value, Lease: 7 * random.Int64N(3)})
		case rarely():
			c = DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)})
		}
		p := Proposal{Command: c, ID: l.newID(i), Repeat: rarely(), NoClientID: rarely()}
		switch ids = append(ids, p.ID); {
		case rarely():
			p.ID = ids[max(0, i-random.IntN(5))]
		case rarely():
			p.ID = RequestID{}
		case rarely():
			p.ID.Since += 5
		case rarely():
			p.Digest, p.ID.Owner = 2, 3
		case rarely():
			p.Caller, p.ID.Owner = auth.Caller{Name: "somebody"}, 4
		}
		var quota Quota
		if rarely() {
			quota = Quota{Bytes: random.Int64N(2 * (l.Bytes() + 1)), DiskFull: rarely()}
		}
		p, _ = DecodeProposal(p.Append(nil))
		if got := l.DecideUpdate(&quota, &operands, &p); got != nil {
			taken++
			_, want := l.DecideWithin(quota, new(Operands), p, l.now)
			if want == nil || !bytes.Equal(entry.Next(l.Position(), 1, l.now, *got).Bytes(), entry.Next(l.Position(), 1, l.now, *want).Bytes()) {
				t.Fatalf("%+v gives %+v, want %+v", p, got, want)
			}
		}
		l.records = nil
		l.propose(p)
	}
	if taken < 3000 {
		t.Errorf("it took only %d", taken)
	}
}

func TestTheShortcutAsksWhoMayWrite(t *testing.T) {
	l := newLeader()
	l.propose(Proposal{Command: put("key", "old")})
	for _, change := range []auth.Change{
		{Op: auth.AddUser, User: auth.Root}, {Op: auth.GrantRole, User: auth.Root, Role: auth.Root},
		{Op: auth.AddUser, User: "alice"}, {Op: auth.Enable, Secret: []byte("secret")},
	} {
		l.propose(Proposal{Command: Command{Kind: KindAuth, Auth: &change}})
	}
	c, _ := DecodeTxn(usualWrites("key", l.Revision(), []byte("new"))[2], 3)
	for _, name := range []string{auth.Root, "alice", ""} {
		p := Proposal{Command: c, ID: l.newID(1), Caller: auth.Caller{Name: name}}
		if body := l.DecideUpdate(new(Quota), new(Operands), &p); (body != nil) != (name == auth.Root) {
			t.Errorf("%q gets %+v", name, body)
		}
	}
}
