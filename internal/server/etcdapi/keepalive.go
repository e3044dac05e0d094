package etcdapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// unansweredMax is how many keep-alives one stream reads ahead of its answers.
	unansweredMax = 16 << 10
	// renewalLeasesMax bounds one command, and so its entry.
	renewalLeasesMax = unansweredMax
	// wakersMax of a renewal's streams are woken at once, and each wakes the next. Waking
	// thousands together would leave the leader's heartbeat waiting behind them all.
	wakersMax = 4
	// aloneMax bounds the renewals in flight that the leader must check, each of one stream, and likewise those of one user.
	aloneMax = 64
	// overlapsMax bounds the renewals that a stream, or the node, has in flight. At DefaultRenewalOverlap they span more than marginMax.
	overlapsMax = 32

	// marginMin is longer than a renewal usually takes, even through the bucket, and
	// clientDelay than its answer takes from here to the client. Together they are what
	// etcd may add to a TTL, since it looks for expired leases twice a second.
	marginMin, clientDelay = 300 * time.Millisecond, 200 * time.Millisecond
	// marginMax bounds how long a dead client's lease can outlast its TTL.
	marginMax = 5 * time.Second
	// After answerWithin a late try is answered without waiting for the second, or else the leases are looked up: etcd's client allows a first renewal 5 s.
	// It may hold the request back for 500 ms of those, and the stream for DefaultRenewalOverlap.
	answerWithin = 4200 * time.Millisecond
	// Two tries that each take a slowCommit do not fit in that.
	slowCommit = answerWithin / 2
	// firstRenewalMax is what etcd's client allows with the usual DialTimeout of 5 s, and clientTick how often it looks for leases to give up.
	firstRenewalMax, clientTick = 6 * time.Second, time.Second
	// etcd's client repeats a renewal that has no answer every clientRepeat. One that has sent nothing for silenceMin is another.
	clientRepeat, silenceMin = 500 * time.Millisecond, 3 * time.Second
	// A holder that was told of less than pressingTTL cannot wait that long for its next answer.
	pressingTTL = 8 * time.Second
	// With less than lookUpSecondsMin left it is better off waiting: the answer is rounded down, and 0 says that the lease is gone.
	lookUpSecondsMin = 3
	// observationAgeMax is how long a slow commit widens the margins of other callers, unless a quick one follows.
	observationAgeMax = 10 * time.Second
	// catchUpMax is many round trips to the leader, and a small part of marginMin.
	catchUpMax = 50 * time.Millisecond
)

// LeaseKeepAlive renews together all that a client has asked for since the last
// renewal began: one stream may carry thousands of leases, and a commit may be slow.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	in := &keepAlives{arrived: make(chan struct{}, 1), unanswered: make(chan struct{}, unansweredMax)}
	go in.receive(stream) // ends with the stream, just after this call
	var (
		pending []*batch // oldest first
		margin  time.Duration
		end     error
		// Until then some holder has too little left to wait for answerWithin.
		pressedUntil time.Time
		answeredAt   time.Time
	)
	send := func(r *pb.LeaseKeepAliveResponse) error {
		if answeredAt = time.Now(); 0 < r.TTL && r.TTL < int64(pressingTTL/time.Second) {
			pressedUntil = answeredAt.Add(pressingTTL)
		}
		return stream.Send(r)
	}
	for end == nil || len(pending) > 0 {
		var done <-chan struct{}
		var due, overdue <-chan time.Time
		arrived := in.arrived
		if n := len(pending); n > 0 {
			done = pending[0].done
			if late := pending[0].repeats; late != nil {
				overdue = after(time.Until(pending[0].fallBackAt))
			} else if first := pending[0]; time.Now().Before(pressedUntil) {
				overdue = after(marginMin - min(time.Since(first.began), time.Since(first.lookedUp)))
			} else if first.lookedUp.IsZero() {
				overdue = after(answerWithin - time.Since(first.began))
			}
			if early := s.options.RenewalOverlap - time.Since(pending[n-1].began); n == overlapsMax || end != nil {
				arrived = nil
			} else if early > 0 {
				arrived, due = nil, time.After(early)
			}
		}
		select {
		case <-arrived:
			var ids []int64
			if ids, end = in.take(); len(ids) > 0 {
				if len(pending) > 0 { // it will take no less than those before it
					margin = max(margin, marginAfter(time.Since(pending[0].began)))
				}
				pending = append(pending, s.beginBatch(ctx, ids, margin))
			}
		case <-due:
		case <-overdue:
			if first := pending[0]; first.repeats != nil {
				if left := s.leisure(ctx, first); left > 0 && in.silent() && time.Now().After(pressedUntil) {
					first.fallBackAt = time.Now().Add(min(left, clientRepeat))
					continue
				}
				pending = slices.Concat(first.fallBackOn(), pending[1:])
			} else if left := s.lookUp(ctx, first); left != nil {
				for i, id := range first.ids {
					if err := send(&pb.LeaseKeepAliveResponse{Header: s.header(first.revision), ID: id, TTL: left[i]}); err != nil {
						return err
					}
					<-in.unanswered
				}
				pending = slices.Delete(pending, 0, 1)
			}
		case <-done:
			first := pending[0]
			if first.err != nil {
				// etcd takes requests in turn, so it answers those before one that is forbidden. Its client sends them in a new order each time.
				permitted := s.beforeForbidden(ctx, first)
				if len(permitted) == 0 {
					return first.err
				}
				pending, end = []*batch{s.beginBatch(ctx, permitted, margin)}, first.err
				continue
			}
			margin = marginAfter(time.Since(first.began))
			lost, usable := first.lateness(pending[1:]...)
			if !usable {
				again := s.repeatBatches(ctx, pending...) // the rest would be late by waiting for it
				// A failover explains the lateness, and the second try will be quick.
				if time.Since(first.began) < answerWithin && first.epoch == again.epoch || s.commitsSlowly() {
					patience := first.patience()
					if !answeredAt.After(first.began) && s.givenUp(pending) { // haste would only shorten the TTLs
						patience = slowCommit
					}
					again.repeats, again.fallBackAt, first.repeats = pending, time.Now().Add(patience), nil
				}
				pending = []*batch{again}
				continue
			}
			if err := s.answer(send, first, lost); err != nil {
				return err
			}
			for range first.ids {
				<-in.unanswered
			}
			pending = slices.Delete(pending, 0, 1)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if errors.Is(end, io.EOF) {
		return nil
	}
	return end
}

// beforeForbidden returns those of a failed batch's leases that come before the one for which it was refused, if any.
func (s *Server) beforeForbidden(ctx context.Context, b *batch) (ids []int64) {
	if errors.Is(b.err, rpctypes.ErrGRPCPermissionDenied) {
		s.checkAccess(ctx, s.history.Current(), func(state *store.State, caller auth.Caller) auth.Refusal {
			i := slices.IndexFunc(b.ids, func(id int64) bool { return state.AuthorizeLease(caller, auth.Write, id) != auth.Allowed })
			ids = b.ids[:max(i, 0)]
			return auth.Allowed
		})
	}
	return ids
}

// answer sends the answers to a batch, whose TTLs have lost some seconds.
func (s leaseService) answer(send func(*pb.LeaseKeepAliveResponse) error, b *batch, lost int64) error {
	header := s.header(b.revision)
	for _, id := range b.ids {
		ttl := b.ttl(id)
		if 0 < ttl && ttl <= lost { // nothing can be promised, yet 0 would say that the lease is gone
			return rpctypes.ErrGRPCTimeout
		}
		if err := send(&pb.LeaseKeepAliveResponse{Header: header, ID: id, TTL: max(ttl-lost, 0)}); err != nil {
			return err
		}
	}
	return nil
}

// A batch is one try at renewing some of a caller's leases.
//
// A client counts its TTL from when the answer arrives, and the leader from when it
// decides. So the leader is asked to add a margin that covers the time in between. A
// renewal that took longer than its margin is not passed on, but made again with a wider one.
// If commits are so slow that no margin is wide enough, or that there is no time for that, the excess comes off the TTL in the answer.
type batch struct {
	ids        []int64
	began      time.Time
	askedAt    time.Time   // when the first try began
	epoch      entry.Epoch // as it began
	margin     time.Duration
	lastResort bool      // the try before took longer than any margin
	hurried    bool      // its second try takes too long
	lookedUp   time.Time // when last: see lookUp
	repeats    []*batch  // the late tries that it stands for, while they may yet be needed
	fallBackAt time.Time // when they are
	// revision is read first, as etcd does. A later one might show the lease revoked.
	revision int64

	done    chan struct{} // is closed once the rest is set
	renewal *renewal
	err     error
}

// beginBatch renews leases with at least that margin. Its goroutine ends with ctx.
func (s *Server) beginBatch(ctx context.Context, ids []int64, margin time.Duration) *batch {
	b := &batch{ids: ids, began: time.Now(), epoch: s.backend.Cluster().Epoch, margin: max(margin, s.renewer.margin()), done: make(chan struct{})}
	b.askedAt, b.revision = b.began, s.history.Current().Revision()
	s.tasks.Go(func() {
		defer close(b.done)
		b.renewal, b.err = s.renew(ctx, ids, b.margin+clientDelay)
		s.renewer.observe(b.began, b.err)
	})
	return b
}

// repeatBatches begins one batch in place of several, of which the first is late.
func (s *Server) repeatBatches(ctx context.Context, late ...*batch) *batch {
	var ids []int64
	for _, b := range late {
		ids = append(ids, b.ids...)
	}
	took := time.Since(late[0].began)
	again := s.beginBatch(ctx, ids, marginAfter(took))
	again.askedAt, again.lastResort = late[0].askedAt, took > marginMax
	return again
}

// lookUp returns the seconds that each of b's leases has left without it, or nil if that makes no answer.
// It needs no commit, so a holder keeps its lease though a commit takes longer than it will wait. The renewal goes on.
// A successor cannot make the answer false: it inherits the committed expiry, and its clock goes on from an earlier reading of this leader's.
// That is only for commits that keep being slow and yet succeed: after a failover the renewal itself is the better answer.
func (s *Server) lookUp(ctx context.Context, b *batch) (left []int64) {
	b.lookedUp = time.Now()
	if b.ended() || !s.commitsSlowly() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, marginMin)
	defer cancel()
	began := time.Now()
	v, err := s.submitOwn(ctx, store.Command{Kind: store.KindClock})
	if err != nil {
		return nil
	}
	c := (&renewal{ids: slices.Clone(b.ids)}).command()
	state, _, err := s.authorize(ctx, func(state *store.State, caller auth.Caller) auth.Refusal { return state.Authorize(caller, &c) })
	if err != nil {
		return nil
	}
	clock := max(v.Clock+time.Since(began).Milliseconds(), state.Stamp().Clock) + clientDelay.Milliseconds()
	left = make([]int64, len(b.ids))
	for i, id := range b.ids {
		if lease, alive := state.Lease(id); alive {
			if left[i] = lease.SecondsLeft(clock); left[i] < lookUpSecondsMin {
				return nil
			}
			// SecondsLeft never says the whole TTL, which a renewal's margin may have left. A short lease is better off renewing sooner.
			if lease.Expiry-clock > lease.TTL*1000 && lease.TTL > int64(pressingTTL/time.Second) {
				left[i] = lease.TTL
			}
		}
	}
	return left
}

// patience returns how long a late batch can wait for its second try. etcd's client allows
// a first renewal 5 s, and any other a little under two thirds of its TTL.
func (b *batch) patience() time.Duration {
	took := time.Since(b.began)
	if took < answerWithin {
		return answerWithin - took
	}
	if slices.ContainsFunc(b.ids, func(id int64) bool { return 0 < b.ttl(id) && float64(b.ttl(id)) < 2*took.Seconds() }) {
		return 0
	}
	return time.Second
}

// leisure returns how much longer a second try can be waited for by a client that, unlike etcd's, goes by the TTL alone: up
// to half of that in all. It is none if the caller has a deadline, or if commits were known to be slow, so that it may have been told of less.
func (s *Server) leisure(ctx context.Context, again *batch) time.Duration {
	if _, hasDeadline := ctx.Deadline(); hasDeadline || again.repeats[0].margin == marginMax {
		return 0
	}
	state, allowed := s.history.Current(), s.options.WriteTimeout/2
	for _, id := range again.ids {
		lease, _ := state.Lease(id)
		allowed = min(allowed, time.Duration(lease.TTL)*(time.Second/2))
	}
	return allowed - time.Since(again.askedAt)
}

// givenUp reports whether etcd's client would have given up all the leases of these batches, had it got no answer since they began.
func (s *Server) givenUp(batches []*batch) bool {
	state, seen := s.history.Current(), map[int64]bool{}
	for _, b := range batches {
		for _, id := range b.ids {
			lease, _ := state.Lease(id)
			if allowed := time.Duration(lease.TTL) * (time.Second * 2 / 3); !seen[id] && time.Since(b.began) <= max(allowed, firstRenewalMax)+clientTick {
				return false
			}
			seen[id] = true
		}
	}
	return true
}

// commitsSlowly reports whether commits are slow and yet succeed. After a failover they are quick again.
func (s *Server) commitsSlowly() bool { return s.backend.Cluster().CommitTook >= slowCommit }

// fallBackOn returns the late batches that b repeats, if their answers are now better than none, or else only b.
func (b *batch) fallBackOn() []*batch {
	late := b.repeats
	b.repeats = nil
	for _, l := range late {
		l.hurried, l.repeats = true, nil
	}
	if _, usable := late[0].lateness(late[1:]...); usable {
		return late
	}
	return []*batch{b}
}

// lateness returns how many seconds to take off b's TTLs if it is answered now, unless it is better made again.
// A client repeats a renewal that has no answer. After a stall the repeats commit along with it, and the last are in time.
func (b *batch) lateness(later ...*batch) (lost int64, usable bool) {
	if lost = secondsLate(b.began, b.margin); lost > 0 && b.renewedBy(later) {
		return 0, true
	}
	tooShort := func(id int64) bool { return 0 < b.ttl(id) && b.ttl(id) <= lost }
	return lost, lost == 0 || b.lastResort || b.hurried && !slices.ContainsFunc(b.ids, tooShort)
}

// renewedBy reports whether each of b's leases has been renewed again by a later batch that is still within its margin.
func (b *batch) renewedBy(later []*batch) bool {
	later = slices.DeleteFunc(slices.Clone(later), func(l *batch) bool { return !l.ended() || l.err != nil || secondsLate(l.began, l.margin) > 0 })
	for _, id := range b.ids {
		if !slices.ContainsFunc(later, func(l *batch) bool { return l.ttl(id) >= b.ttl(id) }) {
			return false
		}
	}
	return true
}

func (b *batch) ended() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// ttl returns a lease's TTL as it was granted, or 0 if it is gone or was not in b's renewal.
func (b *batch) ttl(id int64) int64 {
	i, found := slices.BinarySearch(b.renewal.ids, id)
	if !found {
		return 0
	}
	return b.renewal.ttls[i]
}

// secondsLate returns by how much something has outlasted its margin, rounded up.
func secondsLate(began time.Time, margin time.Duration) int64 {
	return int64(max(time.Since(began)-margin+time.Second-1, 0) / time.Second)
}

// marginAfter returns the margin for the commit after one that took so long. A commit through
// the bucket takes one put or two, as it finds another under way, so twice as long is not enough.
func marginAfter(took time.Duration) time.Duration { return min(max(took*5/2, marginMin), marginMax) }

// renew renews those of the leases that exist, if the caller may.
func (s *Server) renew(ctx context.Context, ids []int64, margin time.Duration) (r *renewal, err error) {
	r = &renewal{ids: slices.Clone(ids), margin: margin}
	c := r.command()
	// The leader gets many callers' renewals as one, so each is checked here, against a
	// linearizable state. A node that is too far behind for that has the leader check them, user by user.
	// One that knows of no users may be far behind too, so it renews in nobody's name.
	anonymous := !s.history.Current().Policy().Enabled()
	shared := anonymous || s.syncWithin(ctx, catchUpMax) == nil
	if !shared {
		var made *renewal
		if made, shared, err = s.renewAsUser(ctx, c, margin); made != nil || err != nil {
			return made, err
		}
	}
	if !shared && !s.backend.Cluster().Restoring { // which has no other way, for as long as that takes
		if shared, err = s.catchUpOrGoAlone(ctx, s.renewer.alone); err != nil {
			return nil, err
		} else if !shared {
			defer func() { <-s.renewer.alone }()
		}
	}
	if shared {
		if _, _, err := s.authorize(ctx, func(state *store.State, caller auth.Caller) auth.Refusal { return state.Authorize(caller, &c) }); err != nil {
			return nil, err
		}
	}
	err = clientOf(ctx).Do(ctx, quota.Renewing, int64(len(ids)), func() (err error) {
		if shared {
			r, err = s.joinRenewal(ctx, c.Leases, margin, anonymous)
			return err
		}
		v, err := s.submitFor(ctx, store.Proposal{Command: c})
		r.ttls = v.TTLs
		return err
	})
	if shared && errors.Is(err, rpctypes.ErrGRPCUserEmpty) { // there are users after all
		if err := s.sync(ctx); err != nil {
			return nil, err
		}
		return s.renew(ctx, ids, margin)
	}
	return r, err
}

// catchUpOrGoAlone waits until this node has caught up, or else has taken one of the tokens. In a stall no
// stream can catch up, and if each then took an entry of its own, those would keep the node behind for good.
func (s *Server) catchUpOrGoAlone(ctx context.Context, tokens chan<- struct{}) (caughtUp bool, err error) {
	select {
	case tokens <- struct{}{}:
		return false, nil
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.WriteTimeout)
	defer cancel()
	synced := make(chan struct{})
	s.tasks.Go(func() {
		for s.sync(ctx) != nil {
			if wait.Sleep(ctx, time.Second) != nil {
				return
			}
		}
		close(synced)
	})
	select {
	case <-synced:
		return true, nil
	case tokens <- struct{}{}:
		return false, nil
	case <-ctx.Done():
		return false, rpctypes.ErrGRPCTimeout
	}
}

// keepAlives are the requests of one stream that wait for their turn.
type keepAlives struct {
	arrived    chan struct{} // there is something to take
	unanswered chan struct{} // a token for each request

	mu      sync.Mutex // guards the rest
	ids     []int64
	end     error
	heardAt time.Time
}

func (k *keepAlives) receive(stream pb.Lease_LeaseKeepAliveServer) {
	for {
		select {
		case k.unanswered <- struct{}{}:
		case <-stream.Context().Done():
			return
		}
		request, err := stream.Recv()
		k.mu.Lock()
		if k.end = err; err == nil {
			k.ids, k.heardAt = append(k.ids, request.ID), time.Now()
		}
		k.mu.Unlock()
		wait.Wake(k.arrived)
		if err != nil {
			return
		}
	}
}

func (k *keepAlives) take() (ids []int64, end error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	ids, k.ids = k.ids, nil
	return ids, k.end
}

// silent reports whether the client has sent nothing for silenceMin, though it would have been read.
func (k *keepAlives) silent() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.heardAt) >= silenceMin && len(k.unanswered) < unansweredMax
}

// A renewer gathers the keep-alives of all a node's streams, so that the node has
// one renewal in flight however many leases there are, or a few while commits are slow.
type renewer struct {
	inFlight chan struct{} // a token for each renewal
	alone    chan struct{} // and for each stream's that the leader must check
	// And for each userRenewal. Its streams have their turn and wait for a token, while one that goes alone
	// has a token and waits for its turn. So if they had the same tokens, each could wait for the other.
	asUser chan struct{}

	mu      sync.Mutex // guards the rest
	waiting []*renewal // more than one only if they are full
	busy    bool
	byUser  map[auth.Caller]*userRenewal // those that can still be joined

	took       time.Duration // the node's last grant or renewal
	observedAt time.Time
}

// observe notes how long a grant or a renewal took. One that soon failed says nothing of that.
func (r *renewer) observe(began time.Time, err error) {
	now := time.Now()
	if took := now.Sub(began); err == nil || took > marginMin {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.took, r.observedAt = took, now
	}
}

// margin returns one that should cover the node's next grant or renewal.
func (r *renewer) margin() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.observedAt) > observationAgeMax {
		return marginMin
	}
	return marginAfter(r.took)
}

type renewal struct {
	ids       []int64
	margin    time.Duration
	anonymous bool          // some of its callers were not checked
	done      chan struct{} // gets tokens, which whoever takes one puts back
	ttls      []int64       // in the order of ids
	err       error
}

// command sorts the ids, and returns the command that renews each of them once.
func (r *renewal) command() store.Command {
	slices.Sort(r.ids)
	r.ids = slices.Compact(r.ids)
	return store.Command{Kind: store.KindRenew, Leases: r.ids, Margin: r.margin.Milliseconds()}
}

// joinRenewal adds the leases to the node's next renewal, and returns that once it is made.
func (s *Server) joinRenewal(ctx context.Context, ids []int64, margin time.Duration, anonymous bool) (*renewal, error) {
	r := &s.renewer
	r.mu.Lock()
	if n := len(r.waiting); n == 0 || len(r.waiting[n-1].ids)+len(ids) > renewalLeasesMax {
		r.waiting = append(r.waiting, &renewal{done: make(chan struct{}, wakersMax)})
	}
	joined := r.waiting[len(r.waiting)-1]
	joined.ids, joined.margin = append(joined.ids, ids...), max(joined.margin, margin)
	joined.anonymous = joined.anonymous || anonymous
	if !r.busy {
		r.busy = true
		s.tasks.Go(s.submitRenewals)
	}
	r.mu.Unlock()

	select {
	case token := <-joined.done:
		joined.done <- token
		return joined, joined.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// submitRenewals begins each renewal when the last has ended, or has proved slow.
func (s *Server) submitRenewals() {
	for next := s.renewer.next(); next != nil; next = s.renewer.next() {
		s.renewer.inFlight <- struct{}{}
		ended := make(chan struct{})
		s.tasks.Go(func() {
			p := store.Proposal{Command: next.command()}
			if !next.anonymous {
				p.Caller = auth.Node
			}
			v, err := s.submit(s.running, p)
			next.ttls, next.err = v.TTLs, err
			<-s.renewer.inFlight
			close(ended)
			for range wakersMax {
				next.done <- struct{}{}
			}
		})
		select {
		case <-ended:
		case <-time.After(s.options.RenewalOverlap):
		}
	}
}

func (r *renewer) next() (next *renewal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.busy = len(r.waiting) > 0; r.busy {
		next, r.waiting = r.waiting[0], r.waiting[1:]
	}
	return next
}

// after is time.After, but never due at once. Such a timer is run by whoever selects on it, and
// two of those at a time crash the race detector in a test whose clock is simulated.
func after(d time.Duration) <-chan time.Time { return time.After(max(d, 1)) }
