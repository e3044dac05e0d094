package node

import (
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive/deputy"
)

func TestAVoterThatFeedsALaggardUploadsNoChunks(t *testing.T) {
	for catchingUp, want := range map[bool][]string{false: {"b", "d"}, true: {"d"}} {
		e := new(env)
		e.view.Store(&view{status: protocol.Status{Followers: []protocol.FollowerStatus{
			{Name: "b", Live: true, Via: "a"},
			{Name: "c", Via: "b", CatchingUp: catchingUp},
			{Name: "d", Live: true, Via: "a"},
		}}})
		if got := e.ableDeputies(deputy.Order{}); !slices.Equal(got, want) {
			t.Errorf("catching up: %v: the deputies are %v, and not %v", catchingUp, got, want)
		}
	}
}
