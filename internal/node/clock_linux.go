package node

import "golang.org/x/sys/unix"

// leaseClock goes on while the machine is suspended. Go's monotonic clock does not.
const leaseClock = unix.CLOCK_BOOTTIME
