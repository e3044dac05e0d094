package inlet

import (
	"testing"

	"github.com/cairn-kv/cairn/test/model/search"
)

// A leader feeds a zone of three. At any moment it may append, prefer another inlet, or end a bypass, and once
// a node may die or lose its link to another. Whenever that has stopped, the leader's own rules must bring every
// living node up to date. A timeout is a step that is possible once its cause holds, so this says nothing of how soon.

const (
	zoneSize = 3
	entries  = 1
)

// pathRules are the shipped ones, if none of the mistakes is set.
type pathRules struct {
	keepsDeadInlet, neverBypasses, bypassesOnlyInlet, drainsFailedPath, relaysToInlet bool
}

type path struct {
	via            int8
	sent, received int8
	changing       bool // it gets no entries until it has its next path
	bypassed       bool
}

type pathState struct {
	last, inlet int8
	paths       [zoneSize]path
	failed      bool
	dead        [zoneSize]bool
	cut         [zoneSize][zoneSize]bool
}

func (s *pathState) current() bool {
	for n, p := range s.paths {
		if !s.dead[n] && p.received < s.last {
			return false
		}
	}
	return true
}

func (r pathRules) steps(s *pathState, step search.Step[pathState]) {
	step("the leader appends", s.last < entries, func(s *pathState) { s.last++ })
	for n := range int8(zoneSize) {
		step("another inlet is preferred", !s.dead[n], func(s *pathState) { s.inlet = n })
		step("a bypass ends", true, func(s *pathState) { s.paths[n].bypassed = false })
		step("a node dies", !s.failed, func(s *pathState) { s.failed, s.dead[n] = true, true })
		for to := range int8(zoneSize) {
			step("a link is cut", !s.failed && to != n, func(s *pathState) { s.failed, s.cut[n][to] = true, true })
		}
	}
	r.feeding(s, step)
}

// feeding has the steps that are sure to be taken if they stay possible.
func (r pathRules) feeding(s *pathState, step search.Step[pathState]) {
	for n := range int8(zoneSize) {
		if s.dead[n] {
			continue
		}
		p, limit, held, broken := s.paths[n], s.last, s.last, false
		if p.via != direct {
			limit, held, broken = s.paths[p.via].sent, s.paths[p.via].received, s.dead[p.via] || s.cut[p.via][n]
		}
		step("the leader sends", !p.changing && p.sent < limit, func(s *pathState) { s.paths[n].sent = limit })
		step("an entry arrives", !broken && p.received < min(p.sent, held), func(s *pathState) { s.paths[n].received++ })
		step("a dead inlet is replaced", s.dead[s.inlet] && !r.keepsDeadInlet, func(s *pathState) { s.inlet = n })
		watched := !r.neverBypasses && (p.via == s.inlet || !r.bypassesOnlyInlet)
		step("a node behind a sound relay is bypassed", watched && broken && !s.dead[p.via] && p.received < held, func(s *pathState) { s.paths[n].bypassed = true })
		step("a node is rerouted", true, func(s *pathState) { r.reroute(s, n, true) })
		failed := p.via != direct && (p.bypassed || s.dead[p.via] || held < s.last)
		step("a node is taken off a path that has failed", failed && !r.drainsFailedPath, func(s *pathState) { r.reroute(s, n, false) })
	}
}

func (r pathRules) reroute(s *pathState, n int8, sound bool) {
	p, via := &s.paths[n], s.inlet
	switch {
	case n == s.inlet && r.relaysToInlet:
		via = p.via
	case n == s.inlet || p.bypassed:
		via = direct
	}
	switch {
	case via == p.via:
		p.changing = false
	case p.received < p.sent && sound:
		p.changing = true
	default:
		p.via, p.changing, p.sent = via, false, p.received // it tells of the gap, and the leader goes back
	}
}

func (r pathRules) stranded(s *pathState) bool {
	trace, _ := search.Shortest(*s, r.feeding, (*pathState).current)
	return trace == ""
}

func (r pathRules) explore() (trace string, states int) {
	var start pathState
	for n := range start.paths {
		start.paths[n].via = direct
	}
	return search.Shortest(start, r.steps, r.stranded)
}

func TestNoNodeIsLeftOnAPathThatHasFailed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	trace, states := pathRules{}.explore()
	if trace != "" {
		t.Fatal("\n" + trace)
	}
	t.Logf("%d states", states)
}

func TestEachMistakeInChoosingPathsIsCaught(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]pathRules{
		"a dead inlet keeps its place":                              {keepsDeadInlet: true},
		"a node that its inlet cannot reach is left there":          {neverBypasses: true},
		"a node is left behind a former inlet that cannot reach it": {bypassesOnlyInlet: true},
		"a path that has failed must run dry first":                 {drainsFailedPath: true},
		"a new inlet stays behind the old one":                      {relaysToInlet: true},
	} {
		if trace, _ := r.explore(); trace == "" {
			t.Errorf("not caught: %s", name)
		}
	}
}
