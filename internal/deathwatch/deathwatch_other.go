//go:build !linux

package deathwatch

import "log/slog"

// Start returns nil: there is a deathwatch only on Linux.
func Start(*slog.Logger) *Watch { return nil }

// RunIfWatcher does nothing here.
func RunIfWatcher() {}
