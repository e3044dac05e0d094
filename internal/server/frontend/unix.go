package frontend

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// listenUnix opens a Unix socket. It takes the place of one that a process has left behind, and of no other file.
func listenUnix(path string) (net.Listener, error) {
	path, err := filepath.Abs(path) // as clients are told it
	if err != nil {
		return nil, fmt.Errorf("--client-listen: %w", err)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // or listening fails
		}
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if errors.Is(err, syscall.EINVAL) {
		return nil, fmt.Errorf("--client-listen: %w: a socket's whole path can have about 100 bytes", err)
	} else if err != nil {
		return nil, fmt.Errorf("--client-listen: %w", err)
	}
	return unixListener{l}, nil
}

type unixListener struct{ *net.UnixListener }

func (l unixListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptUnix()
	if err != nil {
		return nil, err
	}
	return unixConn{conn}, nil
}

// A unixConn's client counts as one on loopback: for trust, for limits and in `cairn top`.
type unixConn struct{ *net.UnixConn }

func (unixConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

// isPublic reports whether other machines may reach an address.
func isPublic(a net.Addr) bool {
	tcp, isTCP := a.(*net.TCPAddr)
	return isTCP && !tcp.IP.IsLoopback()
}

// Scheme returns the beginning of the URL at which clients reach an address.
func Scheme(a net.Addr, secure bool) string {
	name := "http"
	if _, isUnix := a.(*net.UnixAddr); isUnix {
		name = "unix"
	}
	if secure {
		name += "s"
	}
	return name + "://"
}
