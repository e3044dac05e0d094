//go:build !linux

package node

import "golang.org/x/sys/unix"

// leaseClock goes on while a macOS or BSD machine is suspended.
const leaseClock = unix.CLOCK_MONOTONIC
