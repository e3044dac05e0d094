package load

import (
	"fmt"
	"os"
	"syscall"
)

// otherFilesMax is how many files the generator may have open beside its connections.
const otherFilesMax = 100

// CheckOpenFiles refuses more connections than this process may have open. Those
// beyond the limit would be dialed again and again, as if their server were down.
func CheckOpenFiles(connections int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	if needed := connections + otherFilesMax; uint64(needed) > uint64(limit.Cur) {
		return fmt.Errorf("%d connections need %d open files, and the limit is %d (ulimit -Hn)", connections, needed, limit.Cur)
	}
	return nil
}
