package yield

import "golang.org/x/sys/unix"

// yield is not a raw call, so that Go can take the processor away meanwhile.
func yield() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
