// Package outage is a model of the outage lease, the read lease and the backlog on the disks (protocol/outage.go,
// readlease.go and spill.go), and of what `cairn recover` waits for (tool/recovery/outage.go). It searches every state.
//
// A leader and two followers write, spill and trim. Any node may sleep and wake, and the bucket takes
// a put or not as it pleases. The epoch ends by a takeover or by a recovery. Clocks are exact, messages
// take no time, the voters do not change and no head is put back: the simulation has all of that.
package outage

import (
	"math/bits"
	"testing"
)

const (
	nodes, quorum      = 3, 2 // node 0 leads
	entries            = 2
	lease, outageLease = 1, 3 // in ticks
	readLease          = 4
)

// rules are the shipped ones, if none of the mistakes is set.
type rules struct {
	// No rule of the spill looks at a clock, and no rule of the lease at the spill. So a search has
	// either time, sleep and recoveries, or else the spill. Both at once take 32 million states.
	timed bool

	neverEnds, ignoresGaps, waitsOnlyALease, oneSealBreaksAQuorum bool
	readsNeverEnd, readsIgnoreGaps, waitsOnlyForWrites            bool
	spillsUncommitted, trimsBeforeSpilling, spillLacksTip         bool
}

type node struct {
	last, base int8 // of its log, all of which is synced
	spilled    int8
}

// A set has a bit for each node.
type set uint8

func (s set) has(n int) bool { return s>>n&1 == 1 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

const all set = 1<<nodes - 1

type state struct {
	node           [nodes]node
	asleep, sealed set
	committed, tip int8

	age, quorumAge int8 // since the leader's last put, and since it heard a quorum
	forfeited      bool

	// A recovery has watched the head for so long, and these nodes have slept throughout.
	watching bool
	watched  int8
	stopped  set

	ended bool // by a takeover or a recovery
	fault string
}

func (r rules) next(s state, yield func(state)) {
	with := func(change func(*state)) {
		t := s
		change(&t)
		yield(t)
	}
	answering := all &^ s.asleep &^ s.sealed
	leads := answering.has(0)
	hears := leads && answering.size() >= quorum

	timed := func(change func(*state)) {
		if r.timed {
			with(change)
		}
	}

	timed(func(t *state) { // time passes
		t.age, t.quorumAge = min(s.age+1, readLease), min(s.quorumAge+1, lease)
		if hears {
			t.quorumAge = 0
		}
		t.forfeited = s.forfeited || t.quorumAge >= lease && !r.ignoresGaps
		if s.watching {
			t.watched = min(s.watched+1, readLease)
		}
	})
	for i, n := range s.node {
		timed(func(t *state) { t.asleep, t.stopped = s.asleep^1<<i, s.stopped&^(1<<i) })
		if s.asleep.has(i) {
			continue
		}
		with(func(t *state) { t.sealed |= 1 << i })
		if leads && answering.has(i) && (i == 0 && n.last < entries || n.last < s.node[0].last) {
			with(func(t *state) { t.node[i].last++ })
		}
		if r.timed {
			continue
		}
		stored := max(n.spilled, s.tip)
		if stored < n.last && (stored < s.committed || r.spillsUncommitted) {
			with(func(t *state) { t.node[i].spilled = stored + 1 })
		}
		if n.base < n.last && (n.base < stored || r.trimsBeforeSpilling && n.base < s.committed) {
			with(func(t *state) { t.node[i].base++ })
		}
	}

	var holders set
	for i, n := range s.node {
		if n.last > s.committed {
			holders |= 1 << i
		}
	}
	inTime := s.age < lease || (s.age < outageLease || r.neverEnds) && !s.forfeited
	if hears && inTime && holders.size() >= quorum {
		with(func(t *state) {
			if t.committed++; s.ended {
				t.fault = "a write is confirmed after its epoch has ended"
			}
		})
	}
	if s.ended {
		if hears && (s.age < lease || (s.age < readLease || r.readsNeverEnd) && (!s.forfeited || r.readsIgnoreGaps)) {
			with(func(t *state) { t.fault = "a read is answered after its epoch has ended" })
		}
		return
	}
	if leads { // a put lands, with or without a chunk
		for _, tip := range []int8{s.tip, min(s.tip+1, s.committed)} {
			with(func(t *state) {
				t.tip, t.age, t.forfeited, t.watching, t.watched, t.stopped = tip, 0, false, false, 0, 0
			})
		}
	}
	if s.sealed.size() > nodes-quorum {
		with(func(t *state) { t.ended, t.fault = true, r.takeOver(s) })
	}
	timed(func(t *state) { t.watching, t.watched, t.stopped = true, 0, s.asleep })
	if s.watching && r.mayRecover(s) {
		with(func(t *state) { t.ended = true })
	}
}

// takeOver returns what is wrong with the log that a successor would choose.
func (r rules) takeOver(s state) (fault string) {
	best := s.tip
	for i, n := range s.node {
		holdsTip := n.base <= s.tip || n.base <= n.spilled && !r.spillLacksTip
		if s.sealed.has(i) && holdsTip {
			best = max(best, n.last)
		}
	}
	for _, n := range s.node {
		if n.spilled > best {
			fault = "a spill has an entry that the successor lacks"
		}
	}
	if s.committed > best {
		fault = "a takeover loses a confirmed write"
	}
	return fault
}

// mayRecover gives up the nodes that have not sealed. The operator says --assume-stopped only of nodes that are.
func (r rules) mayRecover(s state) bool {
	givenUp := all &^ s.sealed
	mayCommit := givenUp.has(0) && givenUp.size() >= quorum && !(r.oneSealBreaksAQuorum && s.sealed != 0)
	assumeStopped := givenUp&^s.stopped == 0
	return s.watched >= readLease || r.waitsOnlyForWrites && s.watched >= outageLease || s.watched >= lease && (!mayCommit || assumeStopped || r.waitsOnlyALease)
}

func (r rules) search() (fault string, states int) {
	seen, queue := map[state]bool{{}: true}, []state{{}}
	for ; len(queue) > 0 && fault == ""; queue = queue[1:] {
		r.next(queue[0], func(s state) {
			if s.fault != "" {
				fault = s.fault
			} else if !seen[s] {
				seen[s], queue = true, append(queue, s)
			}
		})
	}
	return fault, len(seen)
}

func TestNoWriteIsLostOrConfirmedTooLate(t *testing.T) {
	for _, timed := range []bool{false, true} {
		fault, states := rules{timed: timed}.search()
		t.Log(states, "states")
		if fault != "" {
			t.Error(fault)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, r := range []rules{
		{timed: true, neverEnds: true}, {timed: true, ignoresGaps: true}, {timed: true, waitsOnlyALease: true}, {timed: true, oneSealBreaksAQuorum: true},
		{timed: true, readsNeverEnd: true}, {timed: true, readsIgnoreGaps: true}, {timed: true, waitsOnlyForWrites: true},
		{spillsUncommitted: true}, {trimsBeforeSpilling: true}, {spillLacksTip: true},
	} {
		if fault, _ := r.search(); fault == "" {
			t.Errorf("nothing goes wrong with %+v", r)
		}
	}
}
