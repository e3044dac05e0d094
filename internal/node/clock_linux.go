package node

import "golang.org/x/sys/unix"

// leaseClock keeps counting while the machine is suspended, which Go's monotonic clock does not. A leader
// that resumes must see that its lease has run out.
const leaseClock = unix.CLOCK_BOOTTIME
