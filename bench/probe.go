package main

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/trace"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A probe sends one byte to another machine's sampler and back, on a connection of its own. So it shows
// the delays that no store could avoid there, which a floor that is timed over loopback lacks.
const (
	probePause = 20 * time.Millisecond
	// probeStall is the shortest round trip that is traced.
	probeStall = 60 * time.Millisecond
)

// echo answers probes until ctx ends.
func echo(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}()
	}
}

// probe reports the stalls on the way to an echo, until ctx ends.
func probe(ctx context.Context, address string, stalled func(trace.Spell)) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, time.Second) {
		conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		for b := []byte{0}; err == nil; _ = wait.Sleep(ctx, probePause) {
			began := time.Now()
			if _, err = conn.Write(b); err == nil {
				_, err = conn.Read(b)
			}
			if ended := time.Now(); ended.Sub(began) >= probeStall {
				stalled(trace.Spell{Name: address, From: began, To: ended})
			}
		}
		stop()
		_ = conn.Close()
	}
}
