package loop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func pair(t *testing.T) (ours *Conn, theirs *net.TCPConn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	ours = Wrap(accepted)
	t.Cleanup(func() { ours.Close(); dialed.Close() })
	return ours, dialed.(*net.TCPConn)
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

// echo serves c until the test ends, and calls before ahead of each answer.
func echo(t *testing.T, c *Conn, before func(received []byte)) {
	var serving sync.WaitGroup
	t.Cleanup(func() { c.Close(); serving.Wait() })
	serving.Go(func() {
		c.Serve(func() {
			for b := make([]byte, 4096); ; {
				n, err := c.Read(b)
				if err != nil {
					return
				}
				before(b[:n])
				if written := c.TryWrite(b[:n]); written < n {
					c.StepAside()
					c.Write(b[written:n])
				}
			}
		})
	})
}

func exchange(t *testing.T, conn net.Conn, b []byte) {
	got := make([]byte, len(b))
	conn.Write(b)
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, b) {
		t.Errorf("%d bytes came back wrong: %v", len(b), err)
	}
}

func TestEveryByteArrivesInOrderHoweverReadersMove(t *testing.T) {
	var clients sync.WaitGroup
	for range 16 {
		ours, theirs := pair(t)
		echo(t, ours, func([]byte) {
			switch rand.IntN(100) {
			case 0:
				time.Sleep(15 * time.Millisecond)
			case 1, 2, 3, 4:
				ours.StepAside()
			}
		})
		clients.Go(func() {
			for range 200 {
				exchange(t, theirs, noise(1+rand.IntN(1<<rand.IntN(15))))
			}
		})
	}
	clients.Wait()
}

// The end comes with the last bytes, and brings no news of its own.
func TestTheEndIsNoticedRightBehindTheLastBytes(t *testing.T) {
	for range 200 {
		ours, theirs := pair(t)
		go func() { theirs.Write([]byte("last")); theirs.Close() }()
		ours.Serve(func() {
			if got, err := io.ReadAll(ours); err != nil || string(got) != "last" {
				t.Errorf("got %q, %v", got, err)
			}
		})
		ours.Close()
	}
}

func TestDeadlinesAndCloseInterruptAReader(t *testing.T) {
	soon := func() time.Time { return time.Now().Add(10 * time.Millisecond) }
	for name, c := range map[string]struct {
		before, meanwhile func(*Conn)
		want              error
	}{
		"a deadline from before": {func(c *Conn) { c.SetDeadline(soon()) }, func(*Conn) {}, os.ErrDeadlineExceeded},
		"a later deadline":       {func(*Conn) {}, func(c *Conn) { c.SetReadDeadline(soon()) }, os.ErrDeadlineExceeded},
		"one in the past":        {func(*Conn) {}, func(c *Conn) { c.SetReadDeadline(time.Unix(1, 0)) }, os.ErrDeadlineExceeded},
		"close":                  {func(*Conn) {}, func(c *Conn) { c.Close() }, net.ErrClosed},
	} {
		ours, _ := pair(t)
		c.before(ours)
		ours.Serve(func() {
			time.AfterFunc(time.Millisecond, func() { c.meanwhile(ours) })
			if _, err := ours.Read(make([]byte, 1)); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestAConnectionGoesOnWorkingAfterItWasServed(t *testing.T) {
	ours, theirs := pair(t)
	ours.Serve(func() {
		ours.SetDeadline(time.Now())
		ours.SetDeadline(time.Time{})
	})
	go io.Copy(theirs, theirs)
	exchange(t, ours, noise(100))
	raw, _ := ours.SyscallConn()
	if err := raw.Control(func(uintptr) {}); err != nil {
		t.Error(err)
	}
	if ours.Close(); raw.Control(func(uintptr) { t.Error("a closed descriptor was used") }) == nil || ours.TryWrite([]byte{1}) != 0 {
		t.Error("it is still open")
	}
}

func TestAWriteThatWaitsForRoomOutlastsTheMoveToTheLoop(t *testing.T) {
	ours, theirs := pair(t)
	sent, written := noise(16<<20), make(chan error, 1)
	go func() { _, err := ours.Write(sent); written <- err }()
	got := make([]byte, len(sent))
	io.ReadFull(theirs, got[:1])
	ours.Serve(func() {})
	if _, err := io.ReadFull(theirs, got[1:]); err != nil || <-written != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes came wrong: %v", err)
	}
	ours.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
	for {
		if _, err := ours.Write(sent); errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAWorkerMissesNoWakeAndItsWritesArrive(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	const blocks, wakes = 4, 2000
	w, done, want := NewWorker(), make(chan struct{}, 1), noise(blocks*4096)
	go func() {
		for range wakes {
			w.Wake()
			<-done
		}
	}()
	w.Serve(func() {
		for i := range wakes {
			if w.Await(); i < blocks {
				block := want[i*4096:][:4096]
				if tried, err := w.WriteSynced(f, block, int64(i*4096)); err != nil {
					t.Error(err)
				} else if !tried {
					f.WriteAt(block, int64(i*4096))
				}
			} else if i%7 == 0 {
				w.StepAside()
			}
			done <- struct{}{}
		}
	})
	if got, err := os.ReadFile(f.Name()); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the file is wrong: %v", err)
	}
}

func TestAWorkerHearsOfAWriteThatFails(t *testing.T) {
	f, err := os.Open(os.DevNull) // and not for writing
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	w := NewWorker()
	w.Serve(func() {
		if tried, err := w.WriteSynced(f, make([]byte, 4096), 0); tried && err == nil {
			t.Error("it succeeded")
		}
	})
}
