package main

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate is a net.Dialer's Control. It has the kernel choose the local port at connect and
// not at bind. The other end is known by then, so one port can serve connections to several nodes.
func choosePortLate(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}
