//go:build !linux

package writeback

import "os"

// Start does nothing.
func Start(*os.File, int64, int64) error { return nil }

// Uncache does nothing.
func Uncache(string) {}
