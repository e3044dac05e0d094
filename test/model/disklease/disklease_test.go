// Package disklease searches a model of one volume that moves between two machines, whose processes may live on without it.
package disklease

import "testing"

const lease = 2 // ticks

// rules can each be left out, to show that the search would notice.
type rules struct {
	expires    bool // a process vouches only for a lease after a touch
	fromStart  bool // which counts from its start, however late it ends
	waits      bool // a new one waits for a lease, unless the stamp is its machine's
	stampsLate bool // and leaves that stamp only once it has waited
}

type process struct {
	alive, hasVolume bool
	lease, wait      int
	touching         bool // a touch has reached the volume, and has yet to end
	coming           int  // what is left of that one's lease. Once it ends, it vouches for the reads that arrive now.
}

type state struct {
	on    [2]process // a machine's lock allows one at a time
	stamp int        // a machine, from 1, or 0
}

func (r rules) next(s state) (all []state) {
	tick := s
	for i, p := range s.on {
		if tick.on[i].wait = max(p.wait-1, 0); r.expires {
			tick.on[i].lease, tick.on[i].coming = max(p.lease-1, 0), max(p.coming-1, 0)
		}
		start := s
		start.on[i], start.on[1-i].hasVolume = process{alive: true, hasVolume: true}, false
		if r.waits && s.stamp != i+1 {
			start.on[i].wait = lease
		}
		all = append(all, start)
		if touch := s; p.touching {
			if touch.on[i].touching, touch.on[i].lease = false, p.coming; !r.fromStart {
				touch.on[i].lease = lease
			}
			all = append(all, touch)
		} else if p.hasVolume {
			if touch.on[i].touching, touch.on[i].coming, touch.stamp = true, lease, 0; p.wait == 0 || !r.stampsLate {
				touch.stamp = i + 1
			}
			all = append(all, touch)
		}
	}
	return append(all, tick)
}

// safe reports whether no process ever counts in a takeover while the other may vouch.
func (r rules) safe() bool {
	queue := []state{{}}
	for seen := map[state]bool{}; len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !seen[s] {
			for i, p := range s.on {
				if p.hasVolume && p.wait == 0 && s.on[1-i].alive && max(s.on[1-i].lease, s.on[1-i].coming) > 0 {
					return false
				}
			}
			seen[s], queue = true, append(queue, r.next(s)...)
		}
	}
	return true
}

func TestNoVoterVouchesOnceItsVolumeCountsAndEachRuleIsNeeded(t *testing.T) {
	for r, want := range map[rules]bool{
		{true, true, true, true}:  true,
		{false, true, true, true}: false,
		{true, false, true, true}: false,
		{true, true, false, true}: false,
		{true, true, true, false}: false,
	} {
		if r.safe() != want {
			t.Errorf("%+v: safe is %v", r, !want)
		}
	}
}
