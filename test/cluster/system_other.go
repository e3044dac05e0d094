//go:build !linux

package cluster

// These functions let the package compile on other systems, where Start fails with ErrNeedsLinux.

func newSocket() (int, error) { return 0, ErrNeedsLinux }

func forbidFileWrites(int, bool) error { return ErrNeedsLinux }
