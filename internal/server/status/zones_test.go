package status

import (
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestTheTableSaysWhetherAZoneHoldsAQuorum(t *testing.T) {
	// Each key has the zones of three voters and of a learner. A space stands for none.
	for zones, want := range map[string]string{
		"xyzx": "x (a d), y (b), z (c); none holds a quorum",
		"xyz ": "no --zone (d), x (a), y (b), z (c); none holds a quorum",
		"xyyx": "x (a d), y (b c); zone y holds a quorum",
		" xxx": "no --zone (a), x (b c d); zone x holds a quorum",
		"xy x": "no --zone (c), x (a d), y (b); a zone may hold a quorum: no --zone on c",
		"    ": "",
	} {
		h := head.Head{Replicas: 3, Quorum: 2}
		var records []head.Node
		for i, zone := range zones {
			node := head.Member{Name: string(rune('a' + i))}
			record := serving(t, node.Name, Report{Name: node.Name})
			record.Zone = strings.TrimSpace(string(zone))
			records = append(records, record)
			if i < h.Replicas {
				h.Voters = append(h.Voters, node)
			}
		}
		var table strings.Builder
		c := Survey(t.Context(), h, records)
		err := c.WriteTable(&table)
		_, rest, _ := strings.Cut(table.String(), "\nzones")
		if got, _, _ := strings.Cut(rest, "\n"); err != nil || strings.TrimSpace(got) != want {
			t.Errorf("zones %q: want %q, got %v\n%s", zones, want, err, &table)
		}
	}
}
