package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	redialDelayMin = 5 * time.Millisecond
	redialDelayMax = 250 * time.Millisecond
)

var errSuperseded = errors.New("the peer has moved or restarted")

// A link keeps a stream open to one peer.
type link struct {
	name string
	stop context.CancelFunc
	wake chan struct{} // cuts the wait before redialling short

	address     string
	incarnation entry.Incarnation       // the last that was seen
	abort       context.CancelCauseFunc // ends the present attempt or stream
	sender      *sender                 // nil unless connected
}

// setAddress points the named peer's link at address, making the link if need be. It
// returns nil if there is to be none. The caller holds mu.
func (t *Transport) setAddress(name, address string) *link {
	l := t.links[name]
	switch {
	case name == t.config.Self.Name || t.ctx.Err() != nil:
		return nil
	case l == nil:
		ctx, stop := context.WithCancel(t.ctx)
		l = &link{name: name, address: address, stop: stop, wake: make(chan struct{}, 1), abort: func(error) {}}
		t.links[name] = l
		t.keys.expect(name)
		t.goroutines.Go(func() { t.redial(ctx, l) })
	case l.address != address:
		l.address = address
		l.abort(errSuperseded)
		wait.Wake(l.wake)
	}
	return l
}

// dialBack acts on a hello. A stream to an earlier process of that name may
// look healthy for a while yet, if its machine vanished. The caller holds mu.
func (t *Transport) dialBack(peer Identity) {
	if l := t.setAddress(peer.Name, peer.Address); l != nil {
		if l.incarnation != 0 && l.incarnation != peer.Incarnation {
			l.abort(errSuperseded)
		}
		l.incarnation = peer.Incarnation
		wait.Wake(l.wake)
	}
}

// redial dials until ctx ends. The first attempt after a stream breaks is made at
// once, because a refusal is how a dead process is told from a slow one.
func (t *Transport) redial(ctx context.Context, l *link) {
	var delay time.Duration
	for complained := false; ; delay = min(max(2*delay, redialDelayMin), redialDelayMax) {
		began := time.Now()
		wasUp, err := t.attempt(ctx, l)
		if ctx.Err() != nil {
			return
		}
		if refused := errors.Is(err, syscall.ECONNREFUSED); wasUp || refused {
			t.config.Down(l.name, refused)
		}
		if wasUp {
			t.config.Logger.Info("lost the stream to a peer", "peer", l.name, "error", err)
			complained = false
			if time.Since(began) > redialDelayMax {
				delay = 0
			}
		} else if !complained && delay == redialDelayMax {
			t.config.Logger.Warn("cannot reach a peer", "peer", l.name, "error", err)
			complained = true
		}
		select {
		case <-time.After(delay):
		case <-l.wake:
		case <-ctx.Done():
			return
		}
	}
}

// attempt dials once, and serves the stream until it breaks.
func (t *Transport) attempt(ctx context.Context, l *link) (wasUp bool, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	t.mu.Lock()
	address := l.address
	l.abort = abort
	t.mu.Unlock()

	sock, secure, err := reach(ctx, address, t.config.Credentials.tls)
	if err != nil {
		return false, err
	}
	closeWhenDone(ctx, sock)
	incarnation, err := t.greet(ctx, secure, l.name)
	if err != nil {
		return false, fmt.Errorf("greet %s: %w", address, err)
	}

	sock.holdWrites()
	t.count(sock, l.name)
	frames := newFrameWriter(secure, t.config.Compress)
	if t.config.Compress {
		ledger, done := t.ledgers.use(head.Member{Name: l.name, Incarnation: incarnation})
		defer done()
		defer ledger.startHolding()()
		frames.lean = newLeanWriter(ledger)
	}
	s := newSender(sock, frames, abort)
	var stream sync.WaitGroup
	stream.Go(func() { s.run(ctx, diallerHeartbeat) })
	stream.Go(func() {
		sock.watchReads(recordBytes, t.config.streamTimeout(), func() { t.config.Alive(l.name) })
		abort(readBatches(secure, nil, func(b *Batch) {
			if len(b.Frames) > 0 {
				t.config.Receive(head.Member{Name: l.name, Incarnation: incarnation}, slices.Clone(b.Frames), nil)
			}
		}))
	})
	t.mu.Lock()
	l.sender, l.incarnation = s, incarnation
	t.mu.Unlock()
	t.config.Up(l.name)
	stream.Wait()
	t.mu.Lock()
	l.sender = nil
	t.mu.Unlock()
	return true, context.Cause(ctx)
}

// greet is the dialler's side of the handshake. It says hello before it checks
// the peer's key, so that the two ends can read the bucket at the same time.
func (t *Transport) greet(ctx context.Context, conn *tls.Conn, name string) (entry.Incarnation, error) {
	conn.SetDeadline(time.Now().Add(roundTripMax))
	if err := t.writeWithProof(conn, hello{t.config.Cluster, t.config.Self, name}.encode(), dialler); err != nil {
		return 0, err
	}
	if err := t.keys.verify(ctx, conn, head.Member{Name: name}); err != nil {
		return 0, err
	}
	// The peer may be waiting for the bucket. If it takes longer than this, it
	// still remembers the answer for our next attempt.
	conn.SetDeadline(time.Now().Add(roundTripMax))
	w, err := readWelcome(conn)
	if err != nil {
		return 0, err
	}
	if w.refusal != "" {
		return 0, fmt.Errorf("turned away: %s", w.refusal)
	}
	if err := t.readProof(ctx, conn, listener); err != nil {
		return 0, err
	}
	return w.incarnation, conn.SetDeadline(time.Time{})
}
