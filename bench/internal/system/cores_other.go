//go:build !linux

package system

// allowedCores lists no cores, so reserveCores refuses: only Linux can pin a process to cores.
func allowedCores() []string { return nil }
