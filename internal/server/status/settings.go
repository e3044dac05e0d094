package status

import (
	"fmt"
	"io"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// Settings are those in force, beside Replicas, and the nodes that ask for others.
type Settings struct {
	// Decided is false while the cluster has no periods yet, and keeps everything.
	Decided              bool      `json:"decided"`
	RetentionSeconds     float64   `json:"retention_seconds"`
	RestorePeriodSeconds float64   `json:"restore_period_seconds"`
	DeleteGraceSeconds   float64   `json:"delete_grace_seconds"`
	OutageLeaseSeconds   float64   `json:"outage_lease_seconds"`
	Dissent              []Dissent `json:"dissent"`
}

// A Dissent is one flag of a node that has not stopped cleanly.
type Dissent struct {
	Node string `json:"node"`
	head.Difference
}

func settingsOf(h *head.Head, records []head.Node) Settings {
	p := h.Keep.Periods
	s := Settings{h.Keep.Decided, p.Retention.Seconds(), p.RestorePeriod.Seconds(), p.DeleteGrace.Seconds(), p.OutageLease.Seconds(), []Dissent{}}
	for _, record := range records {
		if record.Left || record.Settings == (head.Settings{}) {
			continue
		}
		for _, d := range h.Differences(record.Settings) {
			s.Dissent = append(s.Dissent, Dissent{record.Name, d})
		}
	}
	return s
}

func duration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func (s *Settings) writeRows(w io.Writer) {
	if s.Decided {
		fmt.Fprintf(w, "settings\t--retention %v, --restore-period %v, --delete-grace %v, --outage-lease %v\n",
			duration(s.RetentionSeconds), duration(s.RestorePeriodSeconds), duration(s.DeleteGraceSeconds), duration(s.OutageLeaseSeconds))
	} else {
		fmt.Fprintln(w, "settings\tnone yet: all history is kept, whatever --retention says, until the nodes are running")
	}
	for _, d := range s.Dissent {
		fmt.Fprintf(w, "\t%s asks for %s %s, but it stays %s until all nodes agree\n", d.Node, d.Flag, d.Asked, d.InForce)
	}
}
