package etcdapi_test

import (
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A forming cluster's node meets the other voter once it has been asked about the cluster so many times.
type forming struct {
	*apitest.Node
	asksLeft atomic.Int64
}

func (f *forming) Cluster() etcdapi.Cluster {
	c := f.Node.Cluster()
	if c.LacksVoter = f.asksLeft.Add(-1) >= 0; !c.LacksVoter {
		c.Members = append([]etcdapi.Member{{ID: 2, Name: "late"}}, c.Members...)
	}
	return c
}

func TestTheMemberListWaitsALittleForAVoterThatTheNodeHasNotMet(t *testing.T) {
	for asks, want := range map[int64]int{8: 2, 1 << 30: 1} {
		backend := &forming{Node: apitest.NewNode(t)}
		_, address := backend.Serve(t, backend, etcdapi.Options{})
		c := must(clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}))
		defer c.Close()
		backend.asksLeft.Store(asks)
		if members := must(c.MemberList(t.Context())).Members; len(members) != want {
			t.Errorf("the members are %v, want %d", members, want)
		}
	}
}
