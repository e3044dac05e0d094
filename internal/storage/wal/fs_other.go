//go:build !linux

package wal

import "os"

func bypassCache(*os.File) bool { return false }
