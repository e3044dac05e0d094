package transport

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
)

func TestCallsTakeTurnsAndHoldUpNoStream(t *testing.T) {
	t.Parallel()
	var d directory
	var answering atomic.Int64
	begun, proceed := make(chan struct{}, 2*callsMax), make(chan struct{})
	a, b := d.start(t, "a"), d.start(t, "b", func(c *Config) {
		c.Answer = func(_ context.Context, question []byte) []byte {
			if answering.Add(1) > callsMax {
				t.Error("too many calls are answered at once")
			}
			defer answering.Add(-1)
			begun <- struct{}{}
			<-proceed
			return bytes.Repeat(question, 1<<20)
		}
	})
	a.Meet("b", b.Address)
	a.await("up", "b")
	var callers sync.WaitGroup
	for i := range byte(2 * callsMax) {
		callers.Go(func() {
			if answer, err := a.Call(t.Context(), "b", []byte{i}); err != nil || !bytes.Equal(answer, bytes.Repeat([]byte{i}, 1<<20)) {
				t.Errorf("call %d got %d bytes: %v", i, len(answer), err)
			}
		})
	}
	for range callsMax {
		<-begun
	}
	a.Send("b", []byte("entry"))
	if got := b.next(); string(got[0]) != "entry" {
		t.Errorf("the stream gave %q", got)
	}
	close(proceed)
	callers.Wait()
}

func TestBothEndsOfACallMustHaveAKeyFromTheBucket(t *testing.T) {
	t.Parallel()
	var ours, theirs directory
	neverAsked := func(c *Config) {
		c.Answer = func(context.Context, []byte) []byte { t.Error("a question arrived"); return nil }
	}
	a, stranger := ours.start(t, "a", neverAsked), theirs.start(t, "b", neverAsked)
	record, _ := ours.records.Load("a")
	theirs.records.Store("a", record)
	a.Meet("b", stranger.Address)
	stranger.Meet("a", a.Address)
	if _, err := stranger.Call(t.Context(), "a", []byte("?")); err == nil {
		t.Error("a stranger was answered")
	}
	if _, err := a.Call(t.Context(), "b", []byte("?")); err == nil {
		t.Error("a stranger was believed")
	}
}
