//go:build !linux

package deathwatch

import (
	"context"
	"log/slog"
)

// Start returns nil: there is a deathwatch only on Linux.
func Start(context.Context, *slog.Logger) *Watch { return nil }

// RunIfWatcher does nothing here.
func RunIfWatcher() {}
