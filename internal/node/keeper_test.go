package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestALostValueGivesEachFitNodeOneTurnForEachSnapshot(t *testing.T) {
	s := protocol.Status{Followers: []protocol.FollowerStatus{{Name: "a"}, {Name: "d"}, {Name: "e"}, {Name: "c"}}}
	s.Head.Holder.Name = "b"
	var k maintainer
	for snapshot := range entry.Index(2) {
		turns := ""
		for range 10 {
			k.giveWay(s, func(name string) error {
				if name == "d" {
					return protocol.ErrBadSuccessor
				}
				turns += name
				return nil
			})
		}
		if turns != "cea" {
			t.Errorf("the turns were %q", turns)
		}
		s.Head.Snapshots = append(s.Head.Snapshots, head.Snapshot{At: entry.Position{Index: 1 + snapshot}})
	}
}
