//go:build !linux && !darwin

package wal

import "os"

func createdNanos(*os.File) int64 { return 0 }

func bootID() string { return "" }
