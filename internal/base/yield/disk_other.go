//go:build !linux

package yield

import "os"

// WriteBack does nothing, because only Linux can be told to start writing a range of a file.
func WriteBack(*os.File, int64, int64) {}
