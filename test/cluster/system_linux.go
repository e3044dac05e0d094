package cluster

import "golang.org/x/sys/unix"

// newSocket returns a TCP socket that child processes do not inherit.
func newSocket() (int, error) {
	return unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
}

// forbidFileWrites sets a process's limit on the size of files to 0, or back to its maximum.
func forbidFileWrites(pid int, forbid bool) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = limit.Max
	if forbid {
		limit.Cur = 0
	}
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
