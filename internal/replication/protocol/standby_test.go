package protocol

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// An earlier release's leader gives way to the side that a petition claims, and then nobody might lead.
func TestOnlyANodeThatCouldLeadClaimsASideWhileItStandsBy(t *testing.T) {
	for _, light := range []bool{false, true} {
		m := &Machine{Config: Config{Self: head.Member{Name: "new"}, Light: light}, restore: restore{needed: true, reached: 1}}
		m.head = head.Version{Head: head.Head{Holder: head.Member{Name: "old"}, Lease: time.Second}, Earlier: true}
		if claims := m.side() > 0; claims == light {
			t.Errorf("light: %v, and it claims a side: %v", light, claims)
		}
	}
}

// In an outage the head stands still, and a petition that is made then could never be withdrawn.
func TestALeaderOfAnEarlierReleaseThatHasVotersIsNotPetitioned(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		old := head.Member{Name: "old"}
		m := &Machine{Config: Config{Self: head.Member{Name: "new"}}, now: time.Minute}
		m.epoch = 1
		m.head = head.Version{Head: head.Head{Epoch: 1, Holder: old, Voters: head.Voters{old, {Name: "older"}}, Lease: time.Second}, Earlier: earlier}
		m.peers = []*peer{{name: "newer", stance: LeaderStatus{Epoch: 1, Lost: true}, stanceUntil: time.Hour}}
		if m.petitionLeader(&leaderless{}); (m.record.Against != 0) == earlier {
			t.Errorf("earlier: %t, and it petitions against epoch %d", earlier, m.record.Against)
		}
	}
}
