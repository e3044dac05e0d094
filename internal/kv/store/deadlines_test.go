package store

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// lifeAfterRestore returns how long lease 1 lasts in a cluster that starts from a snapshot of l.
func lifeAfterRestore(t rapid.TB, l *leader, step int64) (life int64) {
	state, err := Load(l.AppendMeta(nil), nil)
	if err != nil {
		t.Fatal(err)
	}
	restored := &leader{State: state, epoch: l.epoch}
	restored.failOver()
	for alive := true; alive; _, alive = restored.Lease(1) {
		restored.pass(step)
		life += step
	}
	return life
}

func TestARestoredLeaseKeepsTheTimeThatItHadLeft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const step = 100
		l, ttl := newLeader(), rapid.Int64Range(LeaseTTLMin, 600).Draw(t, "ttl")
		l.do(grant(1, ttl))
		var quiet int64
		for i := range rapid.IntRange(1, 3).Draw(t, "rounds") {
			if i > 0 {
				l.do(renew(1))
			}
			quiet = rapid.Int64Range(0, ttl*1000).Draw(t, "quiet")
			l.pass(quiet)
		}
		l.log(&entry.Body{})
		left, gainMax := ttl*1000-quiet, int64(0)
		if quiet <= idleAfterMillis(ttl) { // the log cannot tell when it was last renewed
			gainMax = quiet + LeaseMarginMillisMax
		}
		if life := lifeAfterRestore(t, l, step); life <= left || life > left+gainMax+step {
			t.Fatalf("it had %d ms left, and lasted %d", left, life)
		}
	})
}

// Version 0.2.0 logged grants and renewals alike, as what is now an idle lease.
func TestALoggedRenewalOfTheLastReleaseKeepsItsExpiry(t *testing.T) {
	l := newLeader()
	l.log(&entry.Body{Effects: appendInt([]byte{4, 1, 10}, 10_500)})
	l.pass(9000)
	l.log(&entry.Body{Effects: appendInt([]byte{4, 1, 10}, 24_200)})
	if life := lifeAfterRestore(t, l, 1); life != 15_201 {
		t.Errorf("it lasted %d ms", life)
	}
}

func TestASuccessorExpiresAFleetsAbandonedLeasesAndNoOthers(t *testing.T) {
	const leases = 3 * idleVisitsMax
	l := newLeader()
	var held []int64
	for id := int64(1); id <= leases; id++ {
		l.do(grant(id, 10))
		if id < 2*idleVisitsMax || id%2 == 0 {
			held = append(held, id)
		}
	}
	l.failOver()
	for range 26 {
		l.do(renew(held...))
		l.pass(500)
	}
	for i, r := range l.do(renew(held...)).Leases {
		if r != (LeaseResult{TTL: 10}) {
			t.Fatalf("lease %d got %+v", held[i], r)
		}
	}
	if alive := l.leases.byExpiry.len(); alive != len(held) {
		t.Errorf("%d are alive, and %d held", alive, len(held))
	}
	l.do(Command{Kind: KindRevoke, Lease: 1})
	l.pass(10_001)
	if left := l.leases.byExpiry.len() + len(l.deadlines.byID) + len(l.deadlines.timers); left != 0 {
		t.Errorf("%d leases, deadlines and timers are left", left)
	}
}

func TestALeaseThatIsGrantedAgainHasOnlyItsNewDeadline(t *testing.T) {
	l := newLeader()
	l.do(grant(1, 2))
	l.pass(1000)
	l.do(Command{Kind: KindRevoke, Lease: 1})
	l.do(grant(1, 8))
	l.pass(4000)
	if r := l.do(renew(1)).Leases[0]; r != (LeaseResult{TTL: 8}) {
		t.Errorf("its renewal got %+v", r)
	}
}

func TestALeasesTimeLeftShowsNothingOfAnEndThatHasNotCommitted(t *testing.T) {
	for name, c := range map[string]struct {
		uncommitted []Command
		mayWait     bool
	}{
		"a revocation":        {[]Command{{Kind: KindRevoke, Lease: 1}}, false},
		"and a grant as well": {[]Command{{Kind: KindRevoke, Lease: 1}, grant(1, 10)}, true},
	} {
		l := newLeader()
		l.do(grant(1, 10))
		for range 10 { // which takes it far past the expiry that was logged
			l.do(renew(1))
			l.pass(3000)
		}
		committed, newest := l.State, l.State
		decide := func(c Command) Result {
			v, body := l.deadlines.Decide(newest, committed, Quota{}, new(Operands), Proposal{Command: c}, l.now)
			if body != nil {
				newest, _ = newest.Apply(entry.Next(newest.Position(), l.epoch, l.now, *body))
			}
			return v
		}
		want := decide(Command{Kind: KindClock, Lease: 1}).Leases[0]
		for _, command := range c.uncommitted {
			decide(command)
		}
		if got := decide(Command{Kind: KindClock, Lease: 1}).Leases[0]; got != want && !(c.mayWait && got.Pending) {
			t.Errorf("after %s: %+v, and not %+v", name, got, want)
		}
	}
}
