// Package succession checks every state of a small model of the line of succession.
//
// Three voters have a head with an award. Any leader appends, streams, flushes, and opens and shuts the line.
// Any voter takes a turn or bids, at any time, and may restart, also as a guest with another's state. A put lands late or never.
// All that is confirmed must be one history, and a leader that the head vouches for must have all of it.
//
// An acknowledgement arrives at once or never: a late one only delays what the leader does with it.
// There is no clock, and the voters never change. The rules are at the top of package protocol's succession.go, heir.go and guest.go.
package succession

import (
	"flag"
	"testing"
)

// -deep reaches more states. It is off because it is too slow and large for CI. Give it after a change to the
// model or to succession. See journal/700-the-line-of-succession.md.
var deep = flag.Bool("deep", false, "search wider bounds too, which takes minutes and gigabytes")

const (
	voters = 3
	quorum = 2
	// The first leader has epoch 3, and a turn belongs to the voter whose number is its remainder.
	firstEpoch = 3
	lastTurn   = 9
)

// A log has the epoch of each entry. An epoch has one author, so that tells entries apart.
type log struct {
	epochs [6]int8
	length int8
}

func (l log) with(epoch int8) log {
	l.epochs[l.length] = epoch
	l.length++
	return l
}

func (l log) prefix(length int8) log {
	clear(l.epochs[length:])
	l.length = length
	return l
}

func (l log) holds(other log) bool {
	return other.length <= l.length && l.prefix(other.length) == other
}

func (l log) outranks(other log) bool {
	mine, theirs := l.epochs[l.length-1], other.epochs[other.length-1]
	return mine > theirs || mine == theirs && l.length > other.length
}

type head struct {
	counter, epoch, holder int8
	tip                    log
}

type leadership struct {
	leads, shutting, shutHeard bool
	opening, held              int8 // held is the most that another voter has acknowledged
}

type attempt struct {
	through, over int8 // the last epoch that it seals, and the counter of its head
	answered      [voters]bool
	sealed        int8 // of the processes that the head names
	byHolder      bool
	best          log
}

type node struct {
	log           log
	epoch, sealed int8
	open          bool // at a leader, and after it has stopped, that it is bound
	restarted     bool
	oldDisk       bool // every other is trusted
	leadership
	attempt
	put head // in doubt, over the counter before its own
}

// bounds say how often each thing may yet happen.
type bounds struct{ writes, flushes, openings, turns, bids, restarts, loans int8 }

type state struct {
	nodes     [voters]node
	head      head
	confirmed log
	forked    bool
	left      bounds
}

// mistakes are departures from the protocol, each of which the check must catch.
type mistakes struct {
	opensEarly, namesUncommitted, headVouches, freeAtOnce, sealsWhileShut                                   bool
	heirSealsOneEpoch, bidSealsOneEpoch, boundHolderCloses, heirStartsFree, heirKeepsOwnLog, restartedSeals bool
	trustsOldDisk, lendsUncommitted, guestDropsOwnLog, reopenedKeepsAnswers                                 bool
}

func (s *state) confirm(l log) {
	if l.holds(s.confirmed) {
		s.confirmed = l
	}
	s.forked = s.forked || !s.confirmed.holds(l)
}

func (s *state) safe(m mistakes) bool {
	for _, n := range s.nodes {
		if n.leads && n.epoch == s.head.epoch && (!n.open || m.headVouches) && !n.log.holds(s.confirmed) {
			return false
		}
	}
	return !s.forked
}

func (n *node) seal(through int8) { n.sealed, n.leadership = max(n.sealed, through), leadership{} }

func (n *node) lead(epoch int8, best log, bound bool) {
	n.epoch, n.log, n.open, n.attempt = epoch, best.with(epoch), bound, attempt{}
	n.leadership = leadership{leads: true, opening: n.log.length}
}

// A stepper visits the state that do makes, if the step is enabled. Do gets the node that takes the step.
type stepper func(enabled bool, do func(*state, *node))

func (s *state) steps(m mistakes, visit func(*state)) {
	var next state
	for i := range int8(voters) {
		step := func(enabled bool, do func(*state, *node)) {
			if enabled {
				next = *s
				do(&next, &next.nodes[i])
				visit(&next)
			}
		}
		n := &s.nodes[i]
		if n.leads {
			s.leaderSteps(m, i, step)
		} else {
			s.candidateSteps(m, i, step)
		}
		step(n.put.counter != 0, func(s *state, n *node) { s.land(n.put) })
		step(s.left.restarts > 0 && !n.restarted, func(s *state, n *node) {
			if s.left.restarts--; s.left.restarts == 0 { // the last comes back with an old disk
				n.log, n.oldDisk = n.log.prefix(1), true
			}
			n.restart()
		})
		if n.restarted && s.left.loans > 0 {
			s.borrowerSteps(m, step)
		}
	}
}

// borrowerSteps start a node again, with any committed state that some node holds, however old. A guest
// may do less than any other restarted process, so from then on it is taken for one.
func (s *state) borrowerSteps(m mistakes, step stepper) {
	for _, lender := range s.nodes {
		for length := range lender.log.length {
			lent := lender.log.prefix(length + 1)
			step(s.confirmed.holds(lent) || m.lendsUncommitted, func(s *state, n *node) {
				if s.left.loans--; !n.log.holds(lent) || m.guestDropsOwnLog {
					n.log = lent
				}
				n.restart()
			})
		}
	}
}

func (n *node) restart() {
	*n = node{log: n.log, epoch: n.log.epochs[n.log.length-1], restarted: true, oldDisk: n.oldDisk, put: n.put}
}

func (s *state) land(h head) {
	s.head = h
	s.confirm(h.tip)
	for i := range s.nodes {
		s.nodes[i].put = head{}
	}
}

func (s *state) leaderSteps(m mistakes, i int8, step stepper) {
	n := &s.nodes[i]
	var committed int8
	if n.held >= n.opening && !n.restarted {
		committed = n.held
	}
	claimed := s.head.epoch == n.epoch
	step(s.left.writes > 0, func(s *state, n *node) { s.left.writes, n.log = s.left.writes-1, n.log.with(n.epoch) })
	for j := range int8(voters) {
		f := &s.nodes[j]
		for _, entries := range []bool{false, true} {
			step(j != i && f.epoch <= n.epoch && f.sealed < n.epoch, func(s *state, n *node) { s.stream(n, &s.nodes[j], entries) })
		}
	}

	tip := n.log
	if n.open && !m.namesUncommitted {
		tip = tip.prefix(committed)
	}
	step(claimed && n.put.counter == 0 && s.left.flushes > 0 && tip.length > s.head.tip.length, func(s *state, n *node) {
		s.left.flushes--
		n.put = head{s.head.counter + 1, n.epoch, i, tip}
	})
	step(s.head.epoch < n.epoch, func(s *state, n *node) { n.put = head{s.head.counter + 1, n.epoch, i, s.head.tip} })

	covered := committed >= max(n.opening, s.head.tip.length, n.put.tip.length) || m.opensEarly
	step(!n.open && covered && n.epoch < lastTurn && s.left.openings > 0, func(s *state, n *node) { s.left.openings, n.open = s.left.openings-1, true })
	step(n.open && claimed, func(_ *state, n *node) { n.shutting = true })
	step(n.shutting, func(_ *state, n *node) { n.shutting, n.shutHeard = false, n.shutHeard && m.reopenedKeepsAnswers })
	step(n.shutting && (n.shutHeard || m.freeAtOnce), func(_ *state, n *node) { n.open, n.shutting, n.shutHeard = false, false, false })
}

// stream gives f the leader's word on the line, and perhaps its entries.
func (s *state) stream(l, f *node, entries bool) {
	if f.epoch < l.epoch {
		f.epoch, f.leadership, f.attempt = l.epoch, leadership{}, attempt{}
	}
	votes := !f.restarted && !l.restarted
	f.open, l.shutHeard = l.open && !l.shutting, l.shutHeard || l.shutting && votes
	if entries {
		f.log = l.log
	}
	if entries && votes {
		l.held = l.log.length
		s.confirm(l.log)
	}
}

func (s *state) candidateSteps(m mistakes, i int8, step stepper) {
	n := &s.nodes[i]
	inLine := func(n *node) bool {
		return (n.open || m.sealsWhileShut) && n.sealed < lastTurn && (!n.restarted || m.restartedSeals)
	}
	for _, heard := range s.nodes { // it may pass over the turns that another has sealed
		turn := max(n.epoch, n.sealed, heard.sealed) + 1
		for turn%voters != i {
			turn++
		}
		step(s.left.turns > 0 && inLine(n) && !n.restarted && turn <= lastTurn, func(s *state, n *node) {
			s.left.turns--
			n.attempt = attempt{through: turn - 1, best: n.log}
		})
	}
	step(s.left.bids > 0 && s.head.epoch <= lastTurn, func(s *state, n *node) {
		s.left.bids--
		if !n.log.holds(s.head.tip) {
			n.log = s.head.tip
		}
		n.epoch, n.attempt = max(n.epoch, s.head.epoch), attempt{through: lastTurn, over: s.head.counter, best: n.log}
	})
	if n.through == 0 {
		return
	}
	bids := n.through == lastTurn
	for j := range int8(voters) {
		v := &s.nodes[j]
		step(!n.answered[j] && !n.answered[i] && v.epoch <= n.epoch && (bids || inLine(v)), func(s *state, n *node) { s.answer(m, n, j) })
	}
	closed := n.attempt.sealed >= quorum || bids && (n.byHolder || n.answered == [voters]bool{true, true, true})
	step(closed && n.answered[i] && !bids && n.sealed <= n.through, func(_ *state, n *node) {
		if m.heirKeepsOwnLog {
			n.best = n.log
		}
		n.lead(n.through+1, n.best, !m.heirStartsFree)
	})
	step(closed && n.answered[i] && bids && n.over == s.head.counter, func(s *state, n *node) {
		s.land(head{s.head.counter + 1, lastTurn + 1, i, s.head.tip})
		n.lead(lastTurn+1, n.best, false)
	})
}

// answer has voter j seal for a candidate, and report its log.
func (s *state) answer(m mistakes, c *node, j int8) {
	v, through, bids := &s.nodes[j], c.through, c.through == lastTurn
	c.byHolder = c.byHolder || j == s.head.holder && v.epoch == s.head.epoch && !v.restarted && (!v.open || m.boundHolderCloses)
	if bids && m.bidSealsOneEpoch || !bids && m.heirSealsOneEpoch {
		through = c.epoch
	}
	if v.epoch < c.epoch {
		v.epoch, v.attempt = c.epoch, attempt{}
	}
	v.seal(through)
	if c.answered[j] = true; !v.restarted || m.restartedSeals && !bids || bids && (!v.oldDisk || m.trustsOldDisk) {
		c.attempt.sealed++
	}
	if v.log.outranks(c.best) && (!bids || v.log.holds(s.head.tip)) {
		c.best = v.log
	}
}

// explore visits every state that can be reached, until it finds one that is not safe.
// It counts those in which an heir has confirmed an entry before any head knew of it.
func explore(b bounds, m mistakes) (states, inherited int, unsafe *state) {
	first := log{}.with(firstEpoch)
	start := state{head: head{1, firstEpoch, 0, first}, confirmed: first, left: b}
	for i := range start.nodes {
		start.nodes[i] = node{log: first, epoch: firstEpoch}
	}
	start.nodes[0].leadership = leadership{leads: true, opening: 1, held: 1}
	seen, queue := map[state]struct{}{start: {}}, []state{start}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if !s.safe(m) {
			return len(seen), inherited, &s
		}
		if s.confirmed.epochs[s.confirmed.length-1] > s.head.epoch {
			inherited++
		}
		s.steps(m, func(next *state) {
			if _, ok := seen[*next]; !ok {
				seen[*next], queue = struct{}{}, append(queue, *next)
			}
		})
	}
	return len(seen), inherited, nil
}

var (
	oneHeir    = bounds{writes: 1, flushes: 1, openings: 2, turns: 1}
	twoHeirs   = bounds{writes: 1, openings: 1, turns: 2}
	heirAndBid = bounds{writes: 1, openings: 1, turns: 1, bids: 1}
	restart    = bounds{writes: 1, openings: 1, turns: 1, restarts: 1}
	crash      = bounds{openings: 1, turns: 1, bids: 1, restarts: 2}
	guest      = bounds{writes: 1, openings: 1, turns: 1, bids: 1, restarts: 2, loans: 1}
)

func TestHeirsAndBiddersKeepOneHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	all := []bounds{oneHeir, twoHeirs, heirAndBid, restart, crash, guest}
	if *deep {
		all = append(all,
			bounds{writes: 1, flushes: 1, openings: 2, turns: 2},
			bounds{writes: 1, flushes: 1, openings: 2, turns: 1, bids: 1, restarts: 2},
			bounds{writes: 1, flushes: 1, openings: 1, turns: 2, bids: 1},
			bounds{openings: 1, turns: 3})
	}
	for _, b := range all {
		states, inherited, unsafe := explore(b, mistakes{})
		if unsafe != nil || inherited == 0 {
			t.Fatalf("%+v: an heir serves in %d states, and this one is not safe: %+v", b, inherited, unsafe)
		}
		t.Logf("%+v: %d states", b, states)
	}
}

func TestTheModelCatchesEachMistake(t *testing.T) {
	for m, b := range map[mistakes]bounds{
		{opensEarly: true}: oneHeir, {namesUncommitted: true}: oneHeir, {headVouches: true}: oneHeir,
		{freeAtOnce: true}: oneHeir, {sealsWhileShut: true}: oneHeir, {heirKeepsOwnLog: true}: oneHeir, {reopenedKeepsAnswers: true}: oneHeir,
		{heirSealsOneEpoch: true}: twoHeirs, {heirStartsFree: true}: twoHeirs,
		{bidSealsOneEpoch: true}: heirAndBid, {boundHolderCloses: true}: heirAndBid,
		{restartedSeals: true}: restart, {trustsOldDisk: true}: crash,
		{lendsUncommitted: true}: guest, {guestDropsOwnLog: true}: guest,
	} {
		if _, _, unsafe := explore(b, m); unsafe == nil {
			t.Errorf("%+v loses nothing", m)
		}
	}
}
