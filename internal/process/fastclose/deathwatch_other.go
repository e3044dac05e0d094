//go:build !linux

package fastclose

import "log/slog"

// Start returns nil: there is a deathwatch only on Linux.
func Start(*slog.Logger) *Handle { return nil }

// RunIfWatcher does nothing here.
func RunIfWatcher() {}
