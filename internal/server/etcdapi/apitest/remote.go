package apitest

import "net"

// Remote returns a TCP listener whose connections say that they are from another machine.
func Remote(l net.Listener) net.Listener { return remoteListener{l} }

type remoteListener struct{ net.Listener }

func (l remoteListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return remoteConn{conn.(*net.TCPConn)}, nil
}

type remoteConn struct{ *net.TCPConn }

// RemoteAddr returns an address that is reserved for examples.
func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }
