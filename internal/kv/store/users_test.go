package store

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func TestPermissionsTakeSmallEntriesAndStopAtTheQuota(t *testing.T) {
	l, quota := newLeader(), Quota{MemoryBytes: 1 << 20}
	l.do(Command{Kind: KindAuth, Auth: &auth.Change{Op: auth.AddRole, Role: "r"}})
	change := func(op auth.Op, n int) Refusal {
		c := &auth.Change{Op: op, Role: "r", Permission: &authpb.Permission{Key: fmt.Append(nil, "/machines/", n)}}
		v, body := l.DecideWithin(quota, new(Operands), Proposal{Command: Command{Kind: KindAuth, Auth: c}}, l.now)
		if body != nil && len(body.Effects) > 64 {
			t.Fatalf("permission %d takes an entry of %d bytes", n, len(body.Effects))
		}
		l.log(body)
		return v.Refusal
	}
	n := 0
	for ; !quota.Full(l.State) && n < 10_000; n++ {
		change(auth.GrantPermission, n)
	}
	if refusal := change(auth.GrantPermission, n); refusal != Accepted {
		t.Errorf("in a store that has just become full: %v", refusal)
	}
	for n++; change(auth.GrantPermission, n) != NoSpace; n++ {
		if n > 10_000 {
			t.Fatalf("%d permissions fit a megabyte", n)
		}
	}
	if refusal := change(auth.RevokePermission, 0); refusal != Accepted {
		t.Errorf("a revocation in a full store: %v", refusal)
	}
}
