package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// zoneOf puts neighbours together, so that voters which were chosen by name would not be spread. Five nodes are 2+2+1.
func (c *cluster) zoneOf(node int) string { return fmt.Sprint("zone", 3*node/c.Profile.Nodes) }

func withZones(p *Profile) bool {
	return p.Ready != "" && strings.Contains(fmt.Sprint(p.Extra), "--zone")
}

// cutZone parts a node's zone from the other nodes, once all are ready, and returns the zone's nodes.
func (t *turn) cutZone(node int) (inside []int) {
	var outside []int
	for _, i := range t.all() {
		if !t.awaitReady(i) {
			t.must(fmt.Errorf("node %d was not ready for %s", i, t.Name))
		}
		if t.zoneOf(i) == t.zoneOf(node) {
			inside = append(inside, i)
		} else {
			outside = append(outside, i)
		}
	}
	t.Detail += fmt.Sprint(", victims ", inside)
	t.sever(inside, outside)
	return inside
}

// loseZone ends a node's zone in silence, disks and all. It is cut off a moment sooner, in which
// it would confirm writes by itself if it held a quorum.
func (t *turn) loseZone(node int) {
	lost := t.withoutBucket(t.cutZone(node)...)
	t.wait(100 * time.Millisecond)
	t.sever(lost, t.parties())
	t.wipe(lost...)
	t.wait(outage)
}

func (t *turn) loseOtherZone() {
	t.loseZone(t.followers[slices.IndexFunc(t.followers, func(i int) bool { return t.zoneOf(i) != t.zoneOf(t.leader) })])
}
