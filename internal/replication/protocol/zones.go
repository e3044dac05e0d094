package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A leader gives no zone a quorum of the voters, where the nodes allow it. The voters outside any
// one zone then have every confirmed write between them, and are enough to seal the epoch.
//
// Zones only decide which set the leader asks for, and that set comes into force by the same
// change as any other. So whatever they are, a confirmed write is on a quorum of disks.

// chooseVoters returns up to replicas of the candidates, and prefers the earlier ones.
//
// Each zone first gets up to one seat less than a quorum. Nodes without a zone come next, since
// they may be anywhere. Seats that are left stay empty, unless the zones have too few nodes for
// a quorum that spans them. Without zones the result is just the first candidates.
func chooseVoters(candidates head.Voters, zoneOf func(head.Member) string, replicas, quorum int) head.Voters {
	var spread, unknown, surplus head.Voters
	seats := map[string]int{}
	for _, c := range candidates {
		switch zone := zoneOf(c); {
		case zone == "":
			unknown = append(unknown, c)
		case seats[zone] < quorum-1:
			seats[zone]++
			spread = append(spread, c)
		default:
			surplus = append(surplus, c)
		}
	}
	if len(spread) >= quorum {
		surplus = nil
	}
	chosen := slices.Concat(spread, unknown, surplus)
	return chosen[:min(len(chosen), replicas)]
}

// zoneOf returns a node's zone, or "" if it has none or has not answered in this epoch.
func (l *leader) zoneOf(node head.Member) string {
	if node.Name == l.Self.Name {
		return l.Zone
	}
	if p := l.find(node.Name); p != nil {
		return p.ack.Zone
	}
	return ""
}
