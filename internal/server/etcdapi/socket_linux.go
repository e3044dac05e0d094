package etcdapi

import (
	"time"

	"golang.org/x/sys/unix"
)

// userTimeout is how long data sent to a client may go unacknowledged before the kernel closes the connection. By
// default Linux tries for a quarter of an hour, during which the client's responses would count as bytes in
// flight.
const userTimeout = 20 * time.Second

// setUserTimeout sets TCP_USER_TIMEOUT. It ignores errors: only a closed socket causes one, and its reader will
// notice that.
func setUserTimeout(socket tcpConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
		})
	}
}

// hasHungUp reports whether a socket is closed at either end, even if bytes are still unread.
func hasHungUp(socket tcpConn) (gone bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // after an error, the next poll will tell
			gone = ready > 0
		})
	}
	return gone || err != nil
}
