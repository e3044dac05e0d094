package node

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// settingsReminderInterval keeps a lasting disagreement in the log without flooding it.
	settingsReminderInterval = 10 * time.Minute
	// undecidedWarningDelay is far longer than nodes that are all running take to decide.
	undecidedWarningDelay = 10 * time.Second
)

// keepLongerPeriods has a flag that was left out ask for the cluster's value, if that is longer than the default.
// So only a flag that is given can shorten the history.
func (c *Config) keepLongerPeriods(keep head.Keep) {
	if !keep.Decided {
		return
	}
	asked := &c.Protocol.Periods
	longest := asked.Longest(keep.Periods)
	if !c.given.Retention {
		asked.Retention = longest.Retention
	}
	if !c.given.RestorePeriod {
		asked.RestorePeriod = longest.RestorePeriod
	}
	if !c.given.DeleteGrace {
		asked.DeleteGrace = longest.DeleteGrace
	}
}

// logSettings logs, until ctx ends, while this node's flags are not the ones in force.
func (m *member) logSettings(ctx context.Context) {
	var (
		logged      []head.Difference
		remindAt    time.Time
		undecidedAt time.Time
	)
	every(ctx, time.Second, func() {
		s, now := m.Status(), time.Now()
		if !s.Serves || undecidedAt.IsZero() {
			undecidedAt = now.Add(undecidedWarningDelay)
		}
		if !s.Serves {
			return
		}
		if !s.Head.Keep.Decided && now.After(undecidedAt) {
			undecidedAt = now.Add(settingsReminderInterval)
			m.logger.Warn("the cluster keeps all its history, whatever --retention says, until more of its nodes are running; " +
				"if they are gone for good, see docs/operate/settings.md")
		}
		differences := s.Head.Differences(m.Protocol.Settings())
		if slices.Equal(differences, logged) && now.Before(remindAt) {
			return
		}
		if len(differences) == 0 && len(logged) > 0 {
			m.logger.Info("the cluster's settings are now those of this node's flags")
		}
		for _, d := range differences {
			m.logger.Warn("this node's flag differs from the cluster's setting, which stays until all nodes ask for the same value",
				"flag", d.Flag, "asked", d.Asked, "in_force", d.InForce)
		}
		logged, remindAt = differences, now.Add(settingsReminderInterval)
	})
}
