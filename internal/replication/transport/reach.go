package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/loop"
)

// roundTripMax is how long connecting may take, and then each step of the handshake.
const roundTripMax = 5 * time.Second

// reach returns a connection on which TLS is set up. The caller must close it.
//
// A try that is slow may be to a distant peer, or may have been lost in a partition that has
// healed since. So it goes on, and another begins beside it. The first to end decides.
func reach(ctx context.Context, address string, config *tls.Config) (sock *socket, secure *tls.Conn, err error) {
	racing, stop := context.WithCancel(ctx)
	defer stop()
	var (
		tries sync.WaitGroup
		first sync.Once
	)
	for over := false; !over; {
		tries.Go(func() {
			s, c, failure := tryToReach(racing, address, config)
			first.Do(func() { sock, secure, err = s, c, failure })
			if stop(); s != nil && s != sock {
				s.Close()
			}
		})
		select {
		case <-time.After(silenceMax):
		case <-racing.Done():
			over = true
		}
	}
	tries.Wait()
	return sock, secure, err
}

func tryToReach(ctx context.Context, address string, config *tls.Config) (*socket, *tls.Conn, error) {
	conn, err := (&net.Dialer{Timeout: roundTripMax}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, roundTripMax)
	defer cancel()
	sock := &socket{Conn: loop.Wrap(conn)}
	secure := tls.Client(sock, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("greet %s: %w", address, err)
	}
	return sock, secure, nil
}
