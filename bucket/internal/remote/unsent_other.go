//go:build !linux

package remote

import "syscall"

func limitUnsent(_, _ string, _ syscall.RawConn) error { return nil }
