package model

import "testing"

// This is a model of one key lease whose renewals are not logged (store/deadlines.go). Each leader appends to a log of
// its own, and only the newest commits. A successor takes any prefix of the last leader's log that has all that is committed,
// and resumes the clock from its last entry. Deposed leaders go on deciding. No lease may end before a time that was
// promised, nor be called gone before it has ended. And without renewals it must end, though every leader lasts a single tick.

const (
	keyLeaseTTL     = 3
	keyLeaseIdle    = 1 // ticks without a renewal
	keyLeaseLeaders = 3
	keyLeaseTicks   = 8
)

// keyLeaseRules are the shipped ones, if all are false.
type keyLeaseRules struct {
	answersUncommitted, answersDeposed, goneUncommitted, inheritsExpiry, dropsRenewals, staysActive bool
}

// A keyLeaseEntry is the lease after an entry.
type keyLeaseEntry struct {
	clock, expiry int8
	active, gone  bool
}

type keyLeaseLeader struct {
	log                     [3]keyLeaseEntry // the first is committed
	last                    int8
	clock, deadline, idleAt int8
}

type keyLeaseWorld struct {
	leader, deposed      keyLeaseLeader
	epoch, now, promised int8
	toldGone             bool
}

func (l *keyLeaseLeader) append(e keyLeaseEntry) {
	if int(l.last) < len(l.log)-1 {
		l.last++
		e.clock = l.clock
		l.log[l.last] = e
	}
}

func (r keyLeaseRules) housekeep(l *keyLeaseLeader) {
	switch e := l.log[l.last]; {
	case e.gone:
	case e.active && l.clock > l.idleAt && r.dropsRenewals:
		l.append(keyLeaseEntry{expiry: e.expiry})
	case e.active && l.clock > l.idleAt:
		l.append(keyLeaseEntry{expiry: max(e.expiry, l.deadline)})
	case !e.active && l.clock > e.expiry:
		l.append(keyLeaseEntry{gone: true})
	case !e.active && l.clock > e.clock:
		l.append(e)
	}
}

// renew answers at once. A later answer promises no more, since a TTL counts from the request.
func (r keyLeaseRules) renew(w *keyLeaseWorld, l *keyLeaseLeader, confirmed bool) {
	e := l.log[l.last]
	if e.gone {
		w.toldGone = w.toldGone || confirmed && (l.log[0].gone || r.goneUncommitted)
		return
	}
	if !e.active {
		l.append(keyLeaseEntry{expiry: e.expiry, active: true})
	}
	if l.log[l.last].active {
		l.deadline, l.idleAt = l.clock+keyLeaseTTL, l.clock+keyLeaseIdle
		if confirmed && (l.last == 0 || r.answersUncommitted) {
			w.promised = w.now + keyLeaseTTL
		} else if pending := l.log[l.last]; confirmed && pending.expiry > pending.clock {
			w.promised = max(w.promised, w.now+pending.expiry-pending.clock)
		}
	}
}

func (r keyLeaseRules) takeOver(w *keyLeaseWorld, kept int8) {
	if kept > w.leader.last {
		return
	}
	e := w.leader.log[kept]
	next := keyLeaseLeader{log: [3]keyLeaseEntry{e}, clock: e.clock, deadline: e.clock + keyLeaseTTL, idleAt: e.clock}
	if r.inheritsExpiry {
		next.deadline = e.expiry
	}
	if r.staysActive {
		next.idleAt += keyLeaseIdle
	}
	if r.answersDeposed { // otherwise nothing that it does is seen
		w.deposed = w.leader
	}
	w.leader = next
	w.epoch++
}

func (w *keyLeaseWorld) tick() {
	w.now++
	w.leader.clock++
}

func (w *keyLeaseWorld) commit() {
	if l := &w.leader; l.last > 0 {
		l.log, l.last = [3]keyLeaseEntry{l.log[1], l.log[2]}, l.last-1
	}
}

// endsOnceAbandoned reports whether the lease ends though each leader commits one entry and fails.
func (r keyLeaseRules) endsOnceAbandoned(w keyLeaseWorld) bool {
	for range keyLeaseTTL + 2 {
		r.takeOver(&w, w.leader.last)
		w.tick()
		r.housekeep(&w.leader)
		w.commit()
	}
	return w.leader.log[0].gone
}

// explore visits every state, and returns what is wrong with the first that is.
func (r keyLeaseRules) explore() (states int, wrong string) {
	steps := []func(*keyLeaseWorld){
		(*keyLeaseWorld).tick,
		(*keyLeaseWorld).commit,
		func(w *keyLeaseWorld) { w.now++ }, // the leader is paused
		func(w *keyLeaseWorld) { r.housekeep(&w.leader) },
		func(w *keyLeaseWorld) { r.renew(w, &w.leader, true) },
		func(w *keyLeaseWorld) {
			if r.answersDeposed && w.epoch > 0 {
				r.renew(w, &w.deposed, true)
			}
		},
		func(w *keyLeaseWorld) { r.takeOver(w, 0) },
		func(w *keyLeaseWorld) { r.takeOver(w, 1) },
		func(w *keyLeaseWorld) { r.takeOver(w, 2) },
	}
	granted := keyLeaseWorld{promised: keyLeaseTTL, leader: keyLeaseLeader{
		log: [3]keyLeaseEntry{{expiry: keyLeaseTTL, active: true}}, deadline: keyLeaseTTL, idleAt: keyLeaseIdle,
	}}
	seen := map[keyLeaseWorld]bool{granted: true}
	for queue := []keyLeaseWorld{granted}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		switch gone := w.leader.log[0].gone; {
		case gone && w.now <= w.promised:
			return len(seen), "early"
		case w.toldGone && !gone:
			return len(seen), "not gone"
		case !r.endsOnceAbandoned(w):
			return len(seen), "lives on"
		}
		for _, step := range steps {
			next := w
			step(&next)
			if next.now <= keyLeaseTicks && next.epoch < keyLeaseLeaders && !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), ""
}

func TestAKeyLeaseNeitherEndsEarlyNorLivesOn(t *testing.T) {
	t.Parallel()
	for rules, want := range map[keyLeaseRules]string{
		{}:                         "",
		{answersUncommitted: true}: "early",
		{answersDeposed: true}:     "early",
		{inheritsExpiry: true}:     "early",
		{dropsRenewals: true}:      "early",
		{goneUncommitted: true}:    "not gone",
		{staysActive: true}:        "lives on",
	} {
		states, got := rules.explore()
		if got != want {
			t.Errorf("%+v: found %q, want %q", rules, got, want)
		}
		if want == "" {
			t.Logf("%d states", states)
		}
	}
}
