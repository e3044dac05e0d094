//go:build !linux

package main

// describeHardware knows nothing without Linux's /proc.
func describeHardware() string { return "" }
