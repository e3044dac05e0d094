package frontend

import (
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// silenceMax is how long a client's machine may leave what it is sent unacknowledged.
// By default Linux tries for a quarter of an hour, and all that time the client's
// responses would count as bytes in flight.
const silenceMax = 20 * time.Second

// limitSilence has the kernel close a socket whose machine is silent for silenceMax. Linux would also close one whose
// process has only stopped reading, so the limit is lifted while its window is shut and its machine answers.
func limitSilence(socket tcpConn) (stop func()) {
	var timer *time.Timer
	look := func() {
		if setUserTimeout(socket) == nil {
			timer.Reset(silenceMax/4 + rand.N(silenceMax/4)) // a fleet connects all at once
		}
	}
	timer = time.AfterFunc(math.MaxInt64, look)
	look()
	return func() { timer.Stop() }
}

// setUserTimeout fails only on a socket that is closed.
func setUserTimeout(socket tcpConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		limit := silenceMax
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Snd_wnd == 0 && info.Probes == 0 && info.Retransmits == 0 {
			limit = 0
		}
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// hasHungUp reports whether a socket is closed at either end, even if bytes are still unread.
func hasHungUp(socket tcpConn) (gone bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // after an error, the next look will tell
			gone = ready > 0
		})
	}
	return gone || err != nil
}
