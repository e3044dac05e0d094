package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// judgeZones sets QuorumZone and ZoneWarning, once the nodes have their zones.
func (c *Cluster) judgeZones(h *head.Head) {
	c.QuorumZone = h.QuorumZone(func(voter head.Member) string { return c.node(voter.Name).Zone })
	if c.QuorumZone == "" {
		return
	}
	voters := c.namesByZone(func(n Node) bool { return n.Votes })
	c.ZoneWarning = fmt.Sprintf("zone %s holds a quorum", c.QuorumZone)
	if len(voters[c.QuorumZone]) < c.Quorum {
		c.ZoneWarning = fmt.Sprintf("a zone may hold a quorum: no --zone on %s", strings.Join(voters[""], " "))
	}
}

func (c *Cluster) namesByZone(include func(Node) bool) map[string][]string {
	names := map[string][]string{}
	for _, n := range c.Nodes {
		if include(n) {
			names[n.Zone] = append(names[n.Zone], n.Name)
		}
	}
	return names
}

// writeZones lists every zone with its nodes, so that a mistyped one stands out. It writes nothing if no node has a zone.
func (c *Cluster) writeZones(w io.Writer) {
	if !slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Zone != "" && !n.Stopped }) {
		return
	}
	var zones []string
	names := c.namesByZone(func(n Node) bool { return !n.Stopped })
	for _, zone := range slices.Sorted(maps.Keys(names)) {
		zones = append(zones, fmt.Sprintf("%s (%s)", cmp.Or(zone, "no --zone"), strings.Join(names[zone], " ")))
	}
	fmt.Fprintf(w, "zones\t%s; %s\n", strings.Join(zones, ", "), cmp.Or(c.ZoneWarning, "none holds a quorum"))
}
