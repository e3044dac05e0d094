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
