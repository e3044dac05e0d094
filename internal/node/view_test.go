package node

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// Clients leave a node that is not ready, so this decides who moves when a leader is lost.
func TestANodeStaysReadyThroughATakeoverUnlessTheClusterGoesOnWithoutIt(t *testing.T) {
	led := protocol.Status{Route: protocol.Route{Leader: "leader"}, Serves: true}
	for name, c := range map[string]struct {
		status   protocol.Status
		members  []etcdapi.Member
		readyFor time.Duration
	}{
		"it has a leader":           {status: led, readyFor: time.Minute},
		"it is cut off":             {status: led, members: []etcdapi.Member{{}, {Silent: true}, {Silent: true}}},
		"no leader comes":           {readyFor: 1500 * time.Millisecond},
		"it misses the next leader": {status: protocol.Status{Head: head.Head{Epoch: 1}}, readyFor: 300 * time.Millisecond},
		"it is restoring":           {status: protocol.Status{Restoring: true}},
	} {
		old := &view{status: led}
		old.deriveReadiness(nil, true)
		for at := viewInterval; at < time.Minute; at += viewInterval {
			v := &view{at: at, status: c.status, cluster: etcdapi.Cluster{Members: c.members}}
			v.deriveReadiness(old, false)
			if v.cluster.Ready != (at < c.readyFor) {
				t.Errorf("%v after %s, ready is %v", at, name, v.cluster.Ready)
				break
			}
			old = v
		}
	}
}

func TestANodeIsCutOffOnlyIfMostVotersAreSilent(t *testing.T) {
	heard, silent, learner := etcdapi.Member{}, etcdapi.Member{Silent: true}, etcdapi.Member{Silent: true, Learner: true}
	for _, c := range []struct {
		members []etcdapi.Member
		want    bool
	}{
		{[]etcdapi.Member{heard, silent, silent}, true},
		{[]etcdapi.Member{heard, heard, silent, learner, learner}, false},
		{[]etcdapi.Member{heard, silent}, false}, // either may be the one that goes on
	} {
		if isCutOff(c.members) != c.want {
			t.Errorf("for %+v it is not %v", c.members, c.want)
		}
	}
}
