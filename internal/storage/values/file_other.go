//go:build !linux

package values

import "os"

const noAccessTime = 0

func stopReadAhead(*os.File) {}

// readNoWait finds nothing, since only Linux can read on condition that it need not wait.
func readNoWait(*os.File, []byte, int64) error { return errWouldWait }
