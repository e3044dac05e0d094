package wal

import "golang.org/x/sys/unix"

// bootID returns the random id that the kernel drew when it started, or "".
func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
