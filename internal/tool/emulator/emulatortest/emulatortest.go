// Package emulatortest runs the emulator inside a test's own process.
package emulatortest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// An Emulator is a running emulator.
type Emulator struct {
	emulator.Control
	Dir string
	// Stop ends it before the test does.
	Stop func()
}

// Start runs an empty emulator on loopback until the test ends.
func Start(t testing.TB, settings emulator.Settings) *Emulator {
	t.Helper()
	return StartIn(t, t.TempDir(), settings)
}

// StartIn is Start with whatever dir holds.
func StartIn(t testing.TB, dir string, settings emulator.Settings) *Emulator {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, err := emulator.Open(dir, settings)
	if err != nil {
		listener.Close()
		t.Fatal(err)
	}
	// The test's own context ends before its cleanups, which may need the bucket.
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return &Emulator{emulator.Control{Endpoint: "http://" + listener.Addr().String()}, dir, stop}
}

// URL names a prefix of the emulator's bucket, for s3.Open or --bucket.
func (e *Emulator) URL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", emulator.Bucket, prefix, e.Endpoint)
}
