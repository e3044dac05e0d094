package recovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// connectTimeout lets TCP repeat one lost attempt.
	connectTimeout = 2 * time.Second
	// holdTime is longer than a relay takes to find that nothing is behind it, and shorter than a node waits for a greeting.
	holdTime = time.Second
)

// ErrUnheard says that a recovery would do without the log of a node that is running.
var ErrUnheard = errors.New("nodes that are running have not given their logs, which may have confirmed writes, so nothing was changed")

// checkGone returns ErrUnheard, with some advice, if a process has the peer port of one of the nodes. It may
// be paused, still starting, or unable to check this command's key, so no more than that can be asked of it.
func checkGone(ctx context.Context, nodes []head.Node, advice string) error {
	running := make([]string, len(nodes))
	var probes sync.WaitGroup
	for i, n := range nodes {
		probes.Go(func() {
			if holdsConnection(ctx, n.PeerAddress) {
				running[i] = n.Name
			}
		})
	}
	probes.Wait()
	if running = slices.DeleteFunc(running, func(name string) bool { return name == "" }); len(running) == 0 {
		return ctx.Err()
	}
	return fmt.Errorf("%w: %v. %s: see docs/operate/recovery.md. To go on without what they have, give --accept-loss", ErrUnheard, running, advice)
}

func holdsConnection(ctx context.Context, address string) bool {
	if address == "" {
		return false
	}
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(holdTime))
	_, err = conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}
