package etcdapi

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A userRenewal has the leases of one user's streams, at a node that is too far behind to check them.
// It is made in that user's name, so the leader renews none unless the user may renew all. It can be
// joined until it is sent, and so is the larger, the longer it waits for a token of renewer.asUser.
type userRenewal struct {
	renewal
	waits bool // for the node to catch up, or a token. It is guarded by renewer.mu

	// Once it is done:
	sent, denied bool
	caughtUp     bool // the node has, since waits was set, and so it was not sent
}

// renewAsUser renews c's leases along with others of the same caller's. If it returns neither a renewal nor an
// error, they have yet to be renewed: by the node if that has caught up meanwhile, and otherwise alone.
// So a stream is never refused for another's lease.
func (s *Server) renewAsUser(ctx context.Context, c store.Command, margin time.Duration) (made *renewal, caughtUp bool, err error) {
	caller, refusal := s.checkAccess(ctx, s.history.Current(), func(state *store.State, caller auth.Caller) auth.Refusal { return state.Authorize(caller, &c) })
	if refusal != auth.Allowed {
		return nil, false, nil
	}
	err = clientOf(ctx).Do(ctx, quota.Renewing, int64(len(c.Leases)), func() error {
		u, late := s.joinUser(caller, c.Leases, margin)
		select {
		case token := <-u.done:
			u.done <- token
		case <-ctx.Done():
			return ctx.Err()
		}
		switch {
		case u.denied, !u.sent && late: // a wait that began before this request says nothing of it
			return nil
		case u.sent:
			made = &u.renewal
		}
		caughtUp = u.caughtUp
		return u.err
	})
	return made, caughtUp, err
}

// joinUser adds leases to the caller's next renewal, and reports whether that had begun to wait.
func (s *Server) joinUser(caller auth.Caller, ids []int64, margin time.Duration) (u *userRenewal, late bool) {
	r := &s.renewer
	r.mu.Lock()
	defer r.mu.Unlock()
	if u = r.byUser[caller]; u == nil || len(u.ids)+len(ids) > renewalLeasesMax {
		next := &userRenewal{renewal: renewal{done: make(chan struct{}, wakersMax)}}
		u, r.byUser[caller] = next, next
		s.tasks.Go(func() { s.submitAsUser(caller, next) })
	}
	u.ids, u.margin = append(u.ids, ids...), max(u.margin, margin)
	return u, u.waits
}

func (s *Server) submitAsUser(caller auth.Caller, u *userRenewal) {
	r := &s.renewer
	defer func() {
		for range wakersMax {
			u.done <- struct{}{}
		}
	}()
	_ = wait.Sleep(s.running, catchUpMax) // for others to join
	r.mu.Lock()
	u.waits = true
	r.mu.Unlock()
	if !s.backend.Cluster().Restoring {
		if u.caughtUp, u.err = s.catchUpOrGoAlone(s.running, r.asUser); !u.caughtUp && u.err == nil {
			defer func() { <-r.asUser }()
		}
	}
	r.mu.Lock()
	if r.byUser[caller] == u {
		delete(r.byUser, caller)
	}
	r.mu.Unlock()
	if u.caughtUp || u.err != nil {
		return
	}
	v, err := s.submit(s.running, store.Proposal{Command: u.command(), Caller: caller})
	u.sent, u.denied, u.ttls, u.err = true, v.Refusal.Denial() != auth.Allowed, v.TTLs, err
}
