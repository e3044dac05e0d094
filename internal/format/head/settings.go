package head

import (
	"strconv"
	"time"
)

// Settings are the flags on which all the nodes of a cluster must act alike. The head has the ones
// in force, and each node's record has the ones that its own flags ask for.
type Settings struct {
	// Replicas is the most voters that there may be. With 0 the cluster stays in bucket mode.
	Replicas int `json:"replicas"`
	// OutageLease is how long a quorum may go on confirming writes while the bucket is down, or 0.
	OutageLease time.Duration `json:"outage_lease_ns,omitempty"`
	// TrustDisks says to assume that no disk is ever rolled back to an older copy.
	TrustDisks bool `json:"trust_disks,omitempty"`
}

// Quorum returns how many voters confirm a write.
func (s Settings) Quorum() int { return s.Replicas/2 + 1 }

// A Flag is one setting as an operator writes it.
type Flag struct{ Name, Value string }

// Flags returns every setting, always in the same order.
func (s Settings) Flags() []Flag {
	return []Flag{
		{"--replicas", strconv.Itoa(s.Replicas)},
		{"--outage-lease", s.OutageLease.String()},
		{"--trust-disks", strconv.FormatBool(s.TrustDisks)},
	}
}
