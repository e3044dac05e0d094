package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A Pending is a setting for which some running nodes ask for another value than the one in force.
type Pending struct {
	Flag    string `json:"flag"`
	InForce string `json:"in_force"`
	// Asked has the names of the running nodes, by the value that they ask for.
	Asked map[string][]string `json:"asked"`
}

func (p Pending) String() string {
	var asked []string
	for _, value := range slices.Sorted(maps.Keys(p.Asked)) {
		asked = append(asked, fmt.Sprintf("%s on %s", value, strings.Join(p.Asked[value], " ")))
	}
	return fmt.Sprintf("%s is %s until the nodes agree: %s", p.Flag, p.InForce, strings.Join(asked, ", "))
}

// pendingSettings compares the settings in force with those that the running nodes ask for. A node
// counts as running if it answered, or if the leader is in touch with it.
func pendingSettings(inForce head.Settings, nodes []Node) []Pending {
	all := []Pending{}
	for i, flag := range inForce.Flags() {
		p := Pending{Flag: flag.Name, InForce: flag.Value, Asked: map[string][]string{}}
		differs := false
		for _, n := range nodes {
			if n.Settings != nil && (n.Report != nil || n.Lag != nil) {
				value := n.Settings.Flags()[i].Value
				p.Asked[value] = append(p.Asked[value], n.Name)
				differs = differs || value != p.InForce
			}
		}
		if differs {
			all = append(all, p)
		}
	}
	return all
}
