package cluster

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// ports keeps loopback ports for one cluster. Each is held by a socket that is
// bound with SO_REUSEADDR but never listens. The kernel then gives that port to
// nobody who asks for a free one, yet a server that names it can listen there,
// again after each restart, and connections are refused in between.
type ports struct {
	mu      sync.Mutex // guards sockets
	sockets []int
}

// ReserveAddress returns a loopback address that is given to nobody else until the cluster is closed.
func (c *Cluster) ReserveAddress() (address string, err error) {
	err = c.ports.reserve(&address)
	return address, err
}

// reserve fills in each address with a fresh port.
func (p *ports) reserve(addresses ...*string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, address := range addresses {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("reserve a port: %w", err)
		}
		p.sockets = append(p.sockets, socket)
		port, err := bind(socket)
		if err != nil {
			return fmt.Errorf("reserve a port: %w", err)
		}
		*address = fmt.Sprintf("127.0.0.1:%d", port)
	}
	return nil
}

func bind(socket int) (port int, err error) {
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return 0, err
	}
	if err := unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return 0, err
	}
	bound, err := unix.Getsockname(socket)
	if err != nil {
		return 0, err
	}
	return bound.(*unix.SockaddrInet4).Port, nil
}

func (p *ports) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, socket := range p.sockets {
		unix.Close(socket)
	}
	p.sockets = nil
}
