package head

import (
	"fmt"
	"time"
)

// Settings are the flags that decide what a cluster keeps or confirms. The head has those
// in force. Each node's own flags only say which it asks for.
type Settings struct {
	Replicas int `json:"replicas"`
	Periods
}

// Periods say for how long the bucket keeps things, and may be done without.
type Periods struct {
	// Retention is the age at which history is compacted without being asked, or 0 for never.
	Retention time.Duration `json:"retention_ns"`
	// RestorePeriod is how long history stays restorable, compacted or not.
	RestorePeriod time.Duration `json:"restore_period_ns"`
	// DeleteGrace is the least time for which an object outlives the last head that named it.
	DeleteGrace time.Duration `json:"delete_grace_ns"`
	// OutageLease is how long after its last put a leader may go on confirming writes by a quorum, or 0.
	OutageLease time.Duration `json:"outage_lease_ns,omitempty"`
}

// Longest returns periods that keep all that p or q would.
func (p Periods) Longest(q Periods) Periods {
	longest := Periods{max(p.Retention, q.Retention), max(p.RestorePeriod, q.RestorePeriod), max(p.DeleteGrace, q.DeleteGrace), max(p.OutageLease, q.OutageLease)}
	if p.Retention == 0 || q.Retention == 0 {
		longest.Retention = 0
	}
	return longest
}

// Keep is the periods in force, and who stands behind them. It is zero in a head that is new,
// rebuilt, or of format 10. The cluster then compacts and deletes nothing of its own accord.
type Keep struct {
	Periods
	// Decided says that Periods are in force.
	Decided bool `json:"decided"`
	// Seconded says that two or more nodes have all asked for the periods in force. Until then
	// nobody can tell whose flag is the wrong one, so any node may lengthen them.
	Seconded bool `json:"seconded"`
	// Nodes is the most that have run at once. It tells a node that starts alone that it is not the whole cluster.
	Nodes int `json:"nodes"`
}

// Settings returns those in force. Their periods mean nothing unless Keep.Decided.
func (h *Head) Settings() Settings { return Settings{h.Replicas, h.Keep.Periods} }

// A Difference is a flag for which a node asks for another value than the one in force.
type Difference struct {
	Flag    string `json:"flag"`
	Asked   string `json:"asked"`
	InForce string `json:"in_force"`
}

// Differences compares what a node asks for with what is in force.
func (h *Head) Differences(asked Settings) (all []Difference) {
	compare := func(flag string, asked, inForce any) {
		if asked != inForce {
			all = append(all, Difference{flag, fmt.Sprint(asked), fmt.Sprint(inForce)})
		}
	}
	compare("--replicas", asked.Replicas, h.Replicas)
	if h.Keep.Decided {
		compare("--retention", asked.Retention, h.Keep.Retention)
		compare("--restore-period", asked.RestorePeriod, h.Keep.RestorePeriod)
		compare("--delete-grace", asked.DeleteGrace, h.Keep.DeleteGrace)
		compare("--outage-lease", asked.OutageLease, h.Keep.OutageLease)
	}
	return all
}
