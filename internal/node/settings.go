package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/setting"
)

const (
	// settingsReminderInterval keeps a lasting disagreement in the log without flooding it.
	settingsReminderInterval = 10 * time.Minute
	// undecidedWarningDelay is far longer than nodes that are all running take to decide.
	undecidedWarningDelay = 10 * time.Second
)

// followOverrides logs what `cairn set` has overridden, at the start and after each change, and keeps to its log level.
func (p *deps) followOverrides(ctx context.Context) {
	level := cmp.Or(p.Host.LogLevel, new(slog.LevelVar))
	own := level.Level()
	defer level.Set(own)
	for p.history.Current() == nil {
		if wait.Sleep(ctx, tickInterval) != nil {
			return
		}
	}
	var known setting.Values
	for {
		if overrides := p.history.Current().Overrides(); overrides != known {
			level.Set(slog.Level(overrides.Or(setting.LogLevel, int64(own))))
			p.logOverrides(ctx, overrides)
			known = overrides
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

// logOverrides does so at any level, so that a log tells why it has gone quiet.
func (p *deps) logOverrides(ctx context.Context, overrides setting.Values) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "`cairn set` overrides these flags on every node, until they are unset", 0)
	for n := range setting.Count {
		if value, ok := overrides.Get(n); ok {
			line.Add(n.String(), n.Format(value))
		}
	}
	if line.NumAttrs() == 0 {
		line.Message = "`cairn set` no longer overrides any flag"
	}
	_ = p.logger.Handler().Handle(ctx, line) // as the logger drops its errors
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
		differences := slices.DeleteFunc(s.Head.Differences(s.Asks), func(d head.Difference) bool {
			name, _ := setting.ParseName(d.Flag)
			return m.history.Current().Overrides().Has(name)
		})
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
