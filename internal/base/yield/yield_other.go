//go:build !linux

package yield

func yield() {}
