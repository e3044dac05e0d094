package frontend

import (
	"time"

	"golang.org/x/sys/unix"
)

// silenceMax is how long a client's machine may leave what it is sent unacknowledged.
// By default Linux tries for a quarter of an hour, and all that time the client's
// responses would count as bytes in flight.
const silenceMax = 20 * time.Second

// setUserTimeout fails only on a socket that is closed, which its reader will find.
func setUserTimeout(socket tcpConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceMax.Milliseconds()))
		})
	}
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
