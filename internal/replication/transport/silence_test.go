package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A sleeper's first read is held up, as by a pause.
type sleeper struct {
	net.Conn
	pause time.Duration
}

func (s *sleeper) Read(p []byte) (int, error) {
	time.Sleep(s.pause)
	s.pause = 0
	return s.Conn.Read(p)
}

func TestAPeerIsNotBlamedForAPauseOfThisProcess(t *testing.T) {
	const timeout = time.Second
	for _, pause := range []time.Duration{0, timeout, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			read := func() error {
				_, err := readWithin(timeout, near.SetReadDeadline, &sleeper{near, pause}, make([]byte, 1))
				return err
			}
			time.AfterFunc(pause+timeout/2, func() { _, _ = far.Write([]byte{1}) })
			if err := read(); err != nil {
				t.Errorf("after a pause of %v: %v", pause, err)
			}
			began := time.Now()
			if err := read(); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) < timeout || time.Since(began) > pause+timeout {
				t.Errorf("a silent peer gave %v after %v", err, time.Since(began))
			}
			near.Close()
		})
	}
}
