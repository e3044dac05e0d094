package proxy

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A node takes all of a proxy's sign-ins for one stranger's, and has room for only so many.
// The rest wait here, and signInRetriersMax of them at a time try again.
const (
	signInRetriersMax = 64
	signInPause       = 100 * time.Millisecond
)

// foundNoRoom reports whether a node has refused a call because strangers have used up their share.
func foundNoRoom(err error) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), quota.ErrAnonymous.Error())
}

// signInAgain makes a sign-in that found no room again, in its turn, until it does.
func (p *Proxy) signInAgain(ctx context.Context, signIn func() error) error {
	select {
	case p.signInRetriers <- struct{}{}:
		defer func() { <-p.signInRetriers }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := signIn(); !foundNoRoom(err) || p.running.Err() != nil {
			return err
		}
		if err := wait.Sleep(ctx, signInPause); err != nil {
			return err
		}
	}
}
