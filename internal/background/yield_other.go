//go:build !linux

package background

func yield() {}
