//go:build !linux

package node

import "golang.org/x/sys/unix"

// readLeaseClock reads a clock that goes on while a macOS or BSD machine is suspended.
func readLeaseClock(t *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, t) }
