package wal

import "os"

// bootID returns the random id that the kernel drew when it started, or "".
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
