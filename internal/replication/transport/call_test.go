package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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

func TestCallsThatEndTheirTurnsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	var d directory
	var begun, callers sync.WaitGroup
	begun.Add(2 * callsMax)
	a, b := d.start(t, "a"), d.start(t, "b", func(c *Config) {
		c.Answer = func(ctx context.Context, question []byte) []byte {
			EndTurn(ctx)
			begun.Done()
			begun.Wait()
			return question
		}
	})
	a.Meet("b", b.Address)
	a.await("up", "b")
	for i := range byte(2 * callsMax) {
		callers.Go(func() {
			if answer, err := a.Call(t.Context(), "b", []byte{i}); err != nil || !bytes.Equal(answer, []byte{i}) {
				t.Errorf("call %d got %v: %v", i, answer, err)
			}
		})
	}
	callers.Wait()
}

func TestAnswersThatUseTheSameRoomArriveUnchanged(t *testing.T) {
	t.Parallel()
	var d directory
	answerTo := func(question []byte) []byte { return bytes.Repeat(question, 1+int(question[0])*recordBytes/8) }
	a, b := d.start(t, "a"), d.start(t, "b", func(c *Config) {
		c.Answer = func(ctx context.Context, question []byte) []byte {
			answer := answerTo(question)
			return append(RoomForAnswer(ctx, len(answer)), answer...)
		}
	})
	a.Meet("b", b.Address)
	a.await("up", "b")
	var callers sync.WaitGroup
	for i := range byte(callsMax) {
		callers.Go(func() {
			for j := range byte(10) {
				if answer, err := a.Call(t.Context(), "b", []byte{i, j}); err != nil || !bytes.Equal(answer, answerTo([]byte{i, j})) {
					t.Errorf("call %d of caller %d got %d other bytes: %v", j, i, len(answer), err)
				}
			}
		})
	}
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

func TestCallsShareALineUntilItsProcessIsReplaced(t *testing.T) {
	t.Parallel()
	var d directory
	var connections atomic.Int64
	echo := func(c *Config) { c.Answer = func(_ context.Context, question []byte) []byte { return question } }
	a, b := d.start(t, "a"), d.start(t, "b", echo, func(c *Config) {
		c.Bytes = func(string) (sent, received func(float64)) { connections.Add(1); return nil, nil }
	})
	connect(a, b)
	call := func(bytes int) {
		t.Helper()
		if answer, err := a.Call(t.Context(), "b", make([]byte, bytes)); err != nil || len(answer) != bytes {
			t.Fatalf("a call of %d bytes got %d: %v", bytes, len(answer), err)
		}
	}
	before := connections.Load()
	for _, bytes := range []int{0, 1, recordBytes - 4, recordBytes, 1 << 20, 5} {
		call(bytes)
	}
	if made := connections.Load() - before; made != 1 {
		t.Errorf("the calls made %d connections", made)
	}
	b.Close()
	d.start(t, "b", echo, func(c *Config) {
		c.Listener.Close()
		c.Listener, c.Self.Address = must(net.Listen("tcp", b.Address)), b.Address
	})
	call(1)
}

func TestOnePeersCallsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	var d directory
	begun := make(chan struct{})
	a, b, c := d.start(t, "a"), d.start(t, "b"), d.start(t, "c", func(c *Config) {
		c.Answer = func(ctx context.Context, question []byte) []byte {
			if len(question) > 0 {
				begun <- struct{}{}
				<-ctx.Done()
			}
			return nil
		}
	})
	connect(a, c)
	connect(b, c)
	for range callsMax {
		go a.Call(t.Context(), "c", []byte("wait"))
		<-begun
	}
	if _, err := b.Call(t.Context(), "c", nil); err != nil {
		t.Error(err)
	}
}

func TestAHandshakeOutlivesACallerThatGivesUp(t *testing.T) {
	t.Parallel()
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b")
	connect(a, b)
	ctx, giveUp := context.WithCancel(t.Context())
	if giveUp(); !errors.Is(second(a.Call(ctx, "b", nil)), context.Canceled) {
		t.Fatal("the call did not end with its context")
	}
	for began := time.Now(); a.lines.take(lineEnd{"b", b.Address}) == nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no line is left for the next call")
		}
	}
}

func second(_ []byte, err error) error { return err }
