package load

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestMoreConnectionsThanOpenFilesAreRefused(t *testing.T) {
	g, err := New(t.Context(), Config{Endpoints: []string{serve(t)}, Fleet: fleet, AttemptTimeout: time.Minute, Patience: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	const files = 500
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	wantVerdict(t, g.Watch(slices.Repeat(fleet.Watches()[:1], files), files), "the limit is 500")
}
