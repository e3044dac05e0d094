//go:build !linux

package loop

import "syscall"

func newSocket(int) *socket { return nil }

var sysRead = syscall.Read

// writeNow writes what a socket has room for.
func writeNow(fd int, p []byte) int {
	n, _ := syscall.Write(fd, p)
	return max(n, 0)
}

type disk struct{ bell *socket }

func newDisk() *disk { return nil }

func (*disk) wake()                                        {}
func (*disk) stepAside()                                   {}
func (*disk) close()                                       {}
func (*disk) writeSynced(int, []byte, int64) (bool, error) { return false, nil }

// AfterRound reports false, since there is no loop.
func AfterRound(func()) bool { return false }
