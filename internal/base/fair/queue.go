// Package fair is the one rule by which callers share what is scarce: each has a line of its own, the lines are served
// so that all get the same cost, and one that holds much of a limited room steps aside for those that hold less.
//
// It is start-time fair queueing on two levels. Groups share the whole, and a group's members share its part.
// So a member's name need not be proved: to invent more of them gains a group nothing.
package fair

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// A Caller is whose line a request waits in.
type Caller struct{ Group, Member uint64 }

// A Claim is what a request asks for.
type Claim struct {
	Caller
	// Cost is in small puts. Less than 1 counts as 1.
	Cost int64
	// Left is how long the request is of use, from when its node took it. It is 0 if that is not known.
	Left time.Duration
}

// IsLate reports whether a request is of no more use after so long.
func (c Claim) IsLate(after time.Duration) bool { return c.Left > 0 && after >= c.Left }

// BytesPerCost is how many bytes of a write cost as much as a small put.
const BytesPerCost = 1 << 10

// A Limit says whom Pop passes over.
type Limit struct {
	// Held is what a group, or a member, must hold less of. The members of a group share it as Room has it.
	Held int64
	// Cost is the most that a request may cost.
	Cost int64
}

// Unlimited passes over nobody.
var Unlimited = Limit{math.MaxInt64 / FreeFactor, math.MaxInt64}

// FreeFactor is how many times what is free a caller may hold. So alone it gets three quarters, and there is always room for one that holds less.
const FreeFactor = 3

// Room returns what each must hold less of, while all together hold so much of a whole.
func Room(whole, held int64) int64 { return FreeFactor * (whole - held) }

const (
	// ticksPerCost is the grain of the clocks, which must tell a cost of 1 apart when thousands share it.
	ticksPerCost = 1 << 16
	// spareMax shares are kept for use again, unless their lines have grown past spareLineMax.
	spareMax, spareLineMax = 256, 1024
)

// A Queue is the lines of all callers. It keeps nothing for long of a caller that neither waits nor holds anything.
// The zero Queue is empty. It must not be copied, and is not safe for concurrent use.
type Queue[T any] struct {
	root     Share[T]
	last     *Share[T] // that was looked up, or nil
	spare    []*Share[T]
	arrivals uint64
}

// A Share is a member's part of a Queue, a group's, or the whole.
type Share[T any] struct {
	parent  *Share[T]
	key     uint64
	waiting int
	held    int64

	turnAt  int64  // by its parent's clock
	arrival uint64 // settles a tie
	listed  bool   // among its parent's turns. One that waits and is not has been passed over

	line Line[request[T]] // of a member

	// These are for the others.
	parts   map[uint64]*Share[T]
	turns   turns[T]
	clock   int64
	lastEnd int64 // the latest turnAt of any part
	active  int   // parts that wait
}

type request[T any] struct {
	item T
	cost int64
}

// Len returns how many requests wait.
func (q *Queue[T]) Len() int { return q.root.waiting }

// HasTurns reports whether any request waits that has not been passed over.
func (q *Queue[T]) HasTurns() bool { return q.root.waiting > 0 && len(q.root.turns) > 0 }

// Push adds a request to its caller's line.
func (q *Queue[T]) Push(c Caller, cost int64, item T) {
	member := q.shareOf(c)
	member.line.Push(request[T]{item, max(cost, 1)})
	member.count(+1)
	q.list(member)
}

// Pop takes the request whose turn it is, and returns its caller's Share, or nil if there is none within the limit.
// The Share is good until the next change to q, or for as long as it holds anything.
//
// A caller that has been passed over is not looked at again until its own Push or Release, or Reconsider.
func (q *Queue[T]) Pop(limit Limit, crowded bool) (item T, _ *Share[T]) {
	for q.HasTurns() {
		group := q.root.turns[0]
		if len(group.turns) == 0 || group.waiting > 0 && group.held >= limit.Held {
			q.unlist(group)
			continue
		}
		member := group.turns[0]
		if member.waiting == 0 || member.holdsEnough(limit) || member.line.Peek(crowded).cost > limit.Cost {
			q.unlist(member)
			continue
		}
		r := member.line.Pop(crowded)
		member.charge(r.cost)
		group.charge(r.cost)
		member.count(-1)
		return r.item, member
	}
	return item, nil
}

// Skip is Push and Pop for a request that nobody is ahead of. Its caller must then Hold something, unless it gets nil.
func (q *Queue[T]) Skip(c Caller, limit Limit) *Share[T] {
	member := q.shareOf(c)
	if member.waiting > 0 || member.holdsEnough(limit) {
		q.forget(member)
		return nil
	}
	return member
}

func (s *Share[T]) holdsEnough(limit Limit) bool {
	return s.held >= min(limit.Held, Room(limit.Held, s.parent.held))
}

// Hold adds to what a member holds, and to what its group does.
func (s *Share[T]) Hold(own, group int64) {
	s.held += own
	s.parent.held += group
}

// HoldsNothing reports whether a member does.
func (s *Share[T]) HoldsNothing() bool { return s.held == 0 }

// GroupHeld returns what a member's group holds.
func (s *Share[T]) GroupHeld() int64 { return s.parent.held }

// Release undoes Hold.
func (q *Queue[T]) Release(member *Share[T], own, group int64) {
	if member.Hold(-own, -group); member.waiting > 0 {
		q.list(member)
	} else if len(member.parent.turns) > 0 {
		q.list(member.parent)
	}
	q.forget(member)
}

// Reconsider gives all that have been passed over their turns back.
func (q *Queue[T]) Reconsider() {
	for _, member := range q.members() {
		if member.waiting > 0 {
			q.list(member)
		}
	}
}

// ReleaseAll leaves nobody holding anything.
func (q *Queue[T]) ReleaseAll() {
	for _, member := range q.members() {
		q.Release(member, member.held, member.parent.held)
	}
}

// Exceeds reports whether a caller has its share of a queue that should hold no more than most, which is then full.
// All that wait get equal shares, and one that has nothing waiting is let in unless its group has far too much.
func (q *Queue[T]) Exceeds(c Caller, most int) bool {
	group := q.root.parts[c.Group]
	return group != nil && q.root.waiting >= most && group.exceeds(group.parts[c.Member], most)
}

func (s *Share[T]) exceeds(member *Share[T], most int) bool {
	share := max(most/max(s.parent.active, 1), 1)
	return s.waiting >= 2*share || member != nil && member.waiting >= max(share/max(s.active, 1), 1)
}

// Trim offers drop the oldest requests of callers that have more than their shares of most, while the whole has more than that.
func (q *Queue[T]) Trim(most int, drop func(*T) bool) {
	q.edit(func(member *Share[T]) {
		member.remove(func(item *T) bool {
			member.count(-1) // would it be let in?
			over := q.root.waiting >= most && member.parent.exceeds(member, most)
			member.count(+1)
			return over && drop(item)
		})
	})
}

// Remove takes out the requests for which drop reports true. It must not use q.
func (q *Queue[T]) Remove(drop func(*T) bool) {
	q.edit(func(member *Share[T]) { member.remove(drop) })
}

// Sort orders each line.
func (q *Queue[T]) Sort(compare func(a, b *T) int) {
	q.edit(func(member *Share[T]) {
		slices.SortStableFunc(member.line.Items, func(a, b request[T]) int { return compare(&a.item, &b.item) })
	})
}

func (q *Queue[T]) edit(f func(member *Share[T])) {
	for _, member := range q.members() {
		f(member)
		q.forget(member)
	}
}

// members returns them all, in an order that does not depend on a map's.
func (q *Queue[T]) members() (all []*Share[T]) {
	for _, group := range q.root.parts {
		for _, member := range group.parts {
			all = append(all, member)
		}
	}
	slices.SortFunc(all, func(a, b *Share[T]) int { return int(int64(a.arrival - b.arrival)) })
	return all
}

func (s *Share[T]) remove(drop func(*T) bool) {
	all, kept := s.line.Items, 0
	for i := range all {
		if drop(&all[i].item) {
			s.count(-1)
		} else {
			all[kept] = all[i]
			kept++
		}
	}
	clear(all[kept:])
	s.line.Items = all[:kept]
}

// count adds a request to s and to all above it, or takes one away.
func (s *Share[T]) count(n int) {
	for ; s.parent != nil; s = s.parent {
		if s.waiting == 0 || s.waiting+n == 0 {
			s.parent.active += n
		}
		s.waiting += n
	}
	s.waiting += n
}

// charge puts off the next turn of s, which is the first. Its parent's clock stays between the two turns, so that a newcomer
// goes ahead of whoever has just been served, and yet a stream of newcomers keeps nobody waiting for ever.
func (s *Share[T]) charge(cost int64) {
	p, ticks := s.parent, cost*ticksPerCost
	p.clock = max(p.clock, s.turnAt) + ticks/int64(2*p.active)
	s.turnAt += ticks
	if p.lastEnd = max(p.lastEnd, s.turnAt); p.waiting == 1 { // with nobody left to owe them to, all debts end
		p.clock = p.lastEnd
	}
	if len(p.turns) > 1 {
		heap.Fix(&p.turns, 0)
	}
}

func (q *Queue[T]) shareOf(c Caller) *Share[T] {
	if s := q.last; s == nil || s.key != c.Member || s.parent.key != c.Group {
		q.last = q.partOf(q.partOf(&q.root, c.Group), c.Member)
	}
	return q.last
}

func (q *Queue[T]) partOf(parent *Share[T], key uint64) *Share[T] {
	s := parent.parts[key]
	if s != nil {
		return s
	}
	if n := len(q.spare); n > 0 {
		s, q.spare = q.spare[n-1], q.spare[:n-1]
	} else {
		s = new(Share[T])
	}
	if parent.parts == nil {
		parent.parts = map[uint64]*Share[T]{}
	}
	q.arrivals++
	s.parent, s.key, s.arrival, s.turnAt, s.clock, s.lastEnd = parent, key, q.arrivals, 0, 0, 0
	parent.parts[key] = s
	return s
}

// list gives s and its group a turn, unless they have one.
func (q *Queue[T]) list(s *Share[T]) {
	for ; s.parent != nil; s = s.parent {
		if !s.listed {
			s.listed, s.turnAt = true, max(s.turnAt, s.parent.clock)
			heap.Push(&s.parent.turns, s)
		}
	}
}

// unlist takes the turn from s, which is the first.
func (q *Queue[T]) unlist(s *Share[T]) {
	heap.Pop(&s.parent.turns)
	s.listed = false
	q.forget(s)
}

// forget lets go of s and its group, if nothing needs them.
func (q *Queue[T]) forget(s *Share[T]) {
	for s.parent != nil && !s.listed && s.waiting == 0 && s.held == 0 && len(s.parts) == 0 {
		parent := s.parent
		delete(parent.parts, s.key)
		if s.parent = nil; q.last == s {
			q.last = nil
		}
		if len(q.spare) < spareMax && cap(s.line.space)+cap(s.turns) <= spareLineMax {
			q.spare = append(q.spare, s)
		}
		s = parent
	}
}

// turns is a heap.Interface, with the earliest first.
type turns[T any] []*Share[T]

func (t turns[T]) Len() int      { return len(t) }
func (t turns[T]) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t *turns[T]) Push(s any)   { *t = append(*t, s.(*Share[T])) }

func (t turns[T]) Less(i, j int) bool {
	return t[i].turnAt < t[j].turnAt || t[i].turnAt == t[j].turnAt && t[i].arrival < t[j].arrival
}

func (t *turns[T]) Pop() any {
	last := len(*t) - 1
	s := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return s
}
