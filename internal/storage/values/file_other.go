//go:build !linux

package values

import "os"

const noAccessTime = 0

func stopReadAhead(*os.File) {}

// readNoWait always fails, since only Linux has a read that gives up if it would have to wait.
func readNoWait(*os.File, []byte, int64) error { return errWouldWait }
