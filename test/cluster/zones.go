package cluster

import "slices"

// ZoneOf returns the nodes that Config.Zones puts in n's zone, n included. A node without a zone is alone.
func (c *Cluster) ZoneOf(n *Node) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(other *Node) bool { return other != n && (n.zone == "" || other.zone != n.zone) })
}
