// Package light searches a model of nodes that keep no log until the leader needs them, and that start so again after a crash.
package light

import "testing"

const (
	nodes     = 3
	writesMax = 2
)

// rules can each be left out, to show that the search would notice.
type rules struct {
	acksNothing bool // a light process calls nothing synced
	neverBids   bool
	namedIsFull bool // one that finds its name among the voters turns full
	recruits    bool // the leader may ask one to
	shedsThin   bool // it turns full only once the bucket has its thin entries
	offersWhole bool // a takeover gets its log only up to the first of the others
}

// A node counts entries, since there is one history.
type node struct {
	startsLight, light bool
	held, onDisk       int
	acked              int             // as the leader has it, from this process
	named, same        bool            // among the voters, and as this very process
	thin               [writesMax]bool // the entries that it holds without their values
}

// There are two voters, of which both confirm a write and one closes an epoch, or else none.
type state struct {
	nodes                       [nodes]node
	leader                      int // or -1
	written, confirmed, flushed int
	inheritedThin               bool
}

// whole returns how far v's log goes on from the bucket before it has a thin entry.
func (s *state) whole(v node) int {
	for i := s.flushed; i < v.held; i++ {
		if v.thin[i] {
			return i
		}
	}
	return v.held
}

func (s *state) voters() (n int) {
	for _, v := range s.nodes {
		if v.named {
			n++
		}
	}
	return n
}

func (r rules) next(s state) (all []state) {
	step := func(possible bool, change func(*state)) {
		if n := s; possible {
			change(&n)
			for i := range n.nodes {
				clear(n.nodes[i].thin[:n.flushed]) // which no longer matter
			}
			all = append(all, n)
		}
	}
	led, held := s.leader >= 0, s.written
	for i, v := range s.nodes {
		if v.named {
			held = min(held, v.acked)
		}
		step(led && v.held < s.written, func(n *state) { n.nodes[i].held++ })
		step(led && v.held < s.written && v.light, func(n *state) { n.nodes[i].thin[v.held], n.nodes[i].held = true, v.held+1 })
		step(!v.light, func(n *state) { n.nodes[i].onDisk = v.held })
		step(led && !v.light, func(n *state) { n.nodes[i].acked = v.onDisk })
		step(led && v.light && !r.acksNothing, func(n *state) { n.nodes[i].acked = v.held })
		step(v.light && (led && r.recruits || v.named && r.namedIsFull) && (s.whole(v) == v.held || !r.shedsThin), func(n *state) { n.nodes[i].light = false })
		step(true, func(n *state) { // it crashes, and starts again with its flag
			n.nodes[i] = node{startsLight: v.startsLight, light: v.startsLight, held: v.onDisk, onDisk: v.onDisk, named: v.named}
			if s.leader == i {
				n.leader = -1
			}
		})
		step(!led && (!v.light || !r.neverBids), func(n *state) { n.takeOver(i, r) })
		// The bucket has all that went before a change, so the two sets need not be in force together.
		for j, w := range s.nodes[:i] {
			step(led && s.flushed == s.written && v.acked > 0 && w.acked > 0 && (s.leader == i || s.leader == j), func(n *state) {
				for k := range n.nodes {
					n.nodes[k].named, n.nodes[k].same = k == i || k == j, k == i || k == j
				}
			})
		}
	}
	step(led && s.written < writesMax, func(n *state) { n.written++ })
	step(led, func(n *state) { n.flushed, n.confirmed = s.written, s.written })
	step(led && s.voters() > 0 && held > s.confirmed, func(n *state) { n.confirmed = held })
	return all
}

// takeOver goes on from the longest log among the voters' nodes.
func (s *state) takeOver(leader int, r rules) {
	s.leader, s.written = leader, max(s.flushed, s.nodes[leader].held)
	for _, v := range s.nodes {
		offered := v.held
		if r.offersWhole {
			offered = s.whole(v)
		}
		if v.named && offered > s.written {
			s.written, s.inheritedThin = offered, offered > s.whole(v)
		}
	}
	for i := range s.nodes {
		v := &s.nodes[i]
		v.held, v.onDisk, v.acked = min(v.held, s.written), min(v.onDisk, s.written), 0
		clear(v.thin[v.held:])
	}
}

// broken names the promise that s breaks, if any.
func (r rules) broken(s state) string {
	canLead := false
	for i, v := range s.nodes {
		switch {
		case v.light && s.leader == i:
			return "a light process leads"
		case v.light && v.same:
			return "a light process votes"
		case v.onDisk > s.whole(v):
			return "a thin entry is on a disk"
		case s.inheritedThin:
			return "a leader inherits a thin entry"
		case v.named && max(v.onDisk, s.flushed) < s.confirmed:
			return "a voter's disk lacks a confirmed write"
		}
		// One that has thin entries must wait for a flush. The leader thins none for a node that it names, which this model leaves out.
		canLead = canLead || v.named && (!v.light || r.namedIsFull)
	}
	if s.voters() > 0 && !canLead {
		return "no voter's node can take over"
	}
	return ""
}

func (r rules) search() string {
	queue, replaced := []state{{nodes: [nodes]node{1: {startsLight: true, light: true}, 2: {startsLight: true, light: true}}}}, false
	for seen := map[state]bool{}; len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !seen[s] {
			if why := r.broken(s); why != "" {
				return why
			}
			seen[s], queue = true, append(queue, r.next(s)...)
			replaced = replaced || s.voters() > 0 && !s.nodes[0].named
		}
	}
	if !replaced {
		return "the full node is never replaced"
	}
	return ""
}

func TestNothingRestsOnALightProcessAndEachRuleIsNeeded(t *testing.T) {
	for r, want := range map[rules]string{
		{true, true, true, true, true, true}:  "",
		{true, true, true, true, false, true}: "a thin entry is on a disk",
		{true, true, true, true, true, false}: "a leader inherits a thin entry",
		{false, true, true, true, true, true}: "a light process votes",
		{true, false, true, true, true, true}: "a light process leads",
		{true, true, false, true, true, true}: "no voter's node can take over",
		{true, true, true, false, true, true}: "the full node is never replaced",
	} {
		if got := r.search(); got != want {
			t.Errorf("%+v: got %q, want %q", r, got, want)
		}
	}
}
