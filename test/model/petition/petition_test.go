// Package petition searches a model of protocol/petition.go. Links are cut for good, and every node lives and reaches
// the bucket. Nodes petition, close the epoch and bid, and the leader changes the voters and gives way, in any order.
//
// The model has no time. It takes two waits to be long enough: that for a named successor, and that of half of the
// voters for a leader to drop them.
package petition

import (
	"iter"
	"math/bits"
	"testing"
)

const nodesMax = 6

// The ways to go wrong.
const (
	leavesNoLeader = "the leader gives way to a node that cannot take over"
	goesRound      = "the lead passes round for ever"
	clings         = "a leader of a minority keeps the lead from a larger side"
)

// rules are the shipped ones, if all are false.
type rules struct {
	countsPetitionsOnly, ignoresClosed, ignoresSides, smallNodeHasSide bool
	namesNoSuccessor, halvesDoNotWait, keepsVoters                     bool
}

// A set has a bit for each node.
type set uint8

func only(node int) set         { return 1 << node }
func (s set) has(node int) bool { return s&only(node) != 0 }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }

// A world is what lasts through a run.
type world struct {
	rules
	nodes, replicas int
	hears           [nodesMax]set // each node hears itself
	small           set           // too small to lead
}

type state struct {
	leader    int
	voters    set
	restarted set  // voters whose new processes cannot seal
	heardAll  bool // the epoch began before the cut
	against   set
	closed    set // those that have closed the epoch with these voters
}

func (w *world) quorum() int      { return w.replicas/2 + 1 }
func (w *world) lost(s state) set { return (only(w.nodes) - 1) &^ w.hears[s.leader] }

func (w *world) side(s state, p int) int {
	if w.small.has(p) && !w.smallNodeHasSide {
		return 0
	}
	return (w.hears[p] & w.lost(s)).size()
}

func (w *world) seals(s state) int { return s.voters.size() - w.quorum() + 1 }

// canClose reports whether p can gather enough seals.
func (w *world) canClose(s state, p int) bool {
	sealers := w.hears[p] & w.lost(s) & s.voters &^ s.restarted
	return s.voters != 0 && !w.small.has(p) && sealers.size() >= w.seals(s)
}

// agreed is false where half of the voters wait for the leader to drop them.
func (w *world) agreed(s state) bool {
	return 2*w.seals(s) > max(s.voters.size(), 2) || s.heardAll || w.halvesDoNotWait
}

// petitioners returns those of which the leader may choose one, by the order of its peers.
func (w *world) petitioners(s state) (best set) {
	heard := w.hears[s.leader].size()
	if 2*heard > w.nodes || s.against.size() <= heard {
		return 0
	}
	if w.countsPetitionsOnly || w.ignoresSides {
		if s.against.size() < w.quorum() {
			return 0
		}
		return s.against &^ w.small
	}
	var able set
	largest := max(heard+1, w.quorum())
	for p := range w.nodes {
		side := w.side(s, p)
		if !s.against.has(p) || side <= heard || side < w.quorum() {
			continue
		}
		if s.closed.has(p) {
			able |= only(p)
		}
		if side > largest {
			best, largest = 0, side
		}
		if side == largest {
			best |= only(p)
		}
	}
	if able != 0 {
		return able
	}
	return best
}

// wantedVoters keeps the voters that the leader hears, and fills their ranks with its learners.
func (w *world) wantedVoters(s state) set {
	live := w.hears[s.leader]
	voters := live & s.voters
	for p := range w.nodes {
		if live.has(p) && !w.small.has(p) && voters.size() < w.replicas {
			voters |= only(p)
		}
	}
	if voters.size() < max(w.quorum(), 2) || w.petitioners(s) != 0 && !w.keepsVoters {
		return 0
	}
	return voters
}

func (w *world) givesWayTo(s state, p int) bool {
	if w.countsPetitionsOnly {
		return (s.voters & w.hears[s.leader]).size() < w.quorum()
	}
	return s.voters == 0 || s.closed.has(p) || w.ignoresClosed
}

func (w *world) next(s state) (next []state, wrong string) {
	step := func(possible bool, change func(*state)) {
		if n := s; possible {
			if change(&n); n != s {
				next = append(next, n)
			}
		}
	}
	win := func(p int) func(*state) {
		return func(n *state) { *n = state{leader: p, voters: s.voters, restarted: s.restarted} }
	}
	if voters := w.wantedVoters(s); voters != s.voters {
		step(true, func(n *state) { n.voters, n.closed, n.restarted = voters, 0, 0 })
	}
	chosen, released := w.petitioners(s), false
	for p := range w.nodes {
		if !w.lost(s).has(p) {
			continue
		}
		step((w.hears[p]&w.lost(s)).size() > 1, func(n *state) { n.against |= only(p) })
		step(w.canClose(s, p) && w.agreed(s), func(n *state) { n.closed |= only(p) })
		step(s.closed.has(p), win(p)) // its bid may beat the leader's puts
		if chosen.has(p) && w.givesWayTo(s, p) {
			if w.small.has(p) || s.voters != 0 && !w.canClose(s, p) {
				return nil, leavesNoLeader
			}
			released = s.voters == 0
			step(true, win(p))
		}
	}
	for p := range w.nodes {
		step(released && w.namesNoSuccessor && p != s.leader && !w.small.has(p), win(p))
	}
	if len(next) == 0 && w.outnumbered(s) {
		return nil, clings
	}
	return next, ""
}

// outnumbered reports whether a node could lead a quorum, and more than a leader that hears half of the nodes at most.
func (w *world) outnumbered(s state) bool {
	heard := w.hears[s.leader].size()
	for p := range w.nodes {
		if side := w.side(s, p); w.lost(s).has(p) && 2*heard <= w.nodes && side > heard && side >= w.quorum() {
			return true
		}
	}
	return false
}

// search follows every run from s. ended is false for the states of the present run, so to meet one is to go round.
func (w *world) search(s state, ended map[state]bool) (wrong string) {
	if done, met := ended[s]; done {
		return ""
	} else if met {
		return goesRound
	}
	ended[s] = false
	next, wrong := w.next(s)
	for i := 0; i < len(next) && wrong == ""; i++ {
		wrong = w.search(next[i], ended)
	}
	ended[s] = true
	return wrong
}

// cuts yields every way to cut the links of up to five nodes, and to part six nodes into three sides.
func cuts() iter.Seq[world] {
	return func(yield func(world) bool) {
		for nodes, count := range []int{3: 1 << 3, 4: 1 << 6, 5: 1 << 10, 6: 3 * 3 * 3 * 3 * 3} {
			for cut := range count {
				w, link := world{nodes: nodes}, 0
				var sides [nodesMax]int
				for p, rest := 1, cut; p < nodes; p, rest = p+1, rest/3 {
					sides[p] = rest % 3
				}
				for p := range nodes {
					w.hears[p] |= only(p)
					for q := range p {
						if nodes == nodesMax && sides[p] == sides[q] || nodes < nodesMax && cut>>link&1 != 0 {
							w.hears[p], w.hears[q] = w.hears[p]|only(q), w.hears[q]|only(p)
						}
						link++
					}
				}
				if !yield(w) {
					return
				}
			}
		}
	}
}

// searchAll tries each cut with two voters or more, and with any one follower that has restarted or is too small.
// It stops once the rules go wrong in the wanted way, or in any if that is empty.
func (r rules) searchAll(t *testing.T, want string) (wrong string, states int) {
	for w := range cuts() {
		w.rules = r
		for w.replicas = 2; w.replicas <= min(w.nodes, 5); w.replicas++ {
			for odd := range 2*w.nodes - 1 {
				first := state{voters: only(w.replicas) - 1, heardAll: true}
				if w.small = 0; odd >= w.nodes {
					w.small = only(odd - w.nodes + 1)
				} else if odd >= w.replicas {
					continue
				} else if odd > 0 {
					first.restarted = only(odd)
				}
				ended := map[state]bool{}
				wrong = w.search(first, ended)
				if states += len(ended); wrong != "" && (want == "" || wrong == want) {
					t.Logf("%+v, from %+v: %s", w, first, wrong)
					return wrong, states
				}
			}
		}
	}
	return "", states
}

func TestALeaderGivesWayOnlyToASideThatTakesOverAndTheLeadComesToRest(t *testing.T) {
	wrong, states := rules{}.searchAll(t, "")
	if t.Log(states, "states"); wrong != "" {
		t.Error(wrong)
	}
}

func TestEachMistakeInGivingWayIsCaught(t *testing.T) {
	for r, want := range map[rules]string{
		{countsPetitionsOnly: true}: leavesNoLeader,
		{ignoresClosed: true}:       leavesNoLeader,
		{smallNodeHasSide: true}:    leavesNoLeader,
		{ignoresSides: true}:        goesRound,
		{namesNoSuccessor: true}:    goesRound,
		{halvesDoNotWait: true}:     goesRound,
		{keepsVoters: true}:         clings,
	} {
		if wrong, _ := r.searchAll(t, want); wrong != want {
			t.Errorf("not caught: %+v", r)
		}
	}
}
