package pace

import (
	"slices"
	"testing"
	"time"
)

// A machine gives its process a share of what it asks for, which depends on whether it leads.
type machine struct {
	share, stolen, shareAsLeader float64
	cores, place                 uint64

	Judge
	Reading
}

// A cluster is three voters, of which the first begins as the leader.
type cluster struct {
	machines  [3]machine
	leader    int
	wanted    float64 // cores, by a leader
	asked     int
	handovers []time.Duration
}

func newCluster(edit func(i int, m *machine)) *cluster {
	c := &cluster{wanted: 4}
	for i := range c.machines {
		m := &c.machines[i]
		m.share, m.cores, m.place = 0.95, 8, uint64(i)
		edit(i, m)
	}
	return c
}

func (c *cluster) run(d time.Duration) {
	for range d / Interval {
		for i := range c.machines {
			m, wanted := &c.machines[i], c.wanted/4
			share := m.share
			if i == c.leader {
				if wanted = min(c.wanted, float64(m.cores)); m.shareAsLeader > 0 {
					share = m.shareAsLeader
				}
			}
			part := func(f float64) time.Duration { return time.Duration(wanted * f * float64(Interval)) }
			m.Reading = Reading{m.At + Interval, m.Ran + part(share), m.Waited + part(1-share), m.Busy + part(1-m.stolen), m.Stolen + part(m.stolen), 1000 * m.cores, m.place, m.Judge.Declines(m.At)}
		}
		l := &c.machines[c.leader]
		if v, found := l.Look(l.Reading, c.ask); found {
			l.HandedOver(l.At)
			c.leader, c.handovers = int(v.Successor[0]), append(c.handovers, l.At)
		}
	}
}

func (c *cluster) ask() map[string]Reading {
	c.asked++
	others := map[string]Reading{}
	for i := range c.machines {
		if r, err := Decode(c.machines[i].Encode()); err == nil && i != c.leader {
			others[string(rune(i))] = r
		}
	}
	return others
}

func TestAStarvedLeaderHandsOverToTheQuickestVoterOnce(t *testing.T) {
	for name, starve := range map[string]func(*machine){
		"by its host":    func(m *machine) { m.stolen = 0.5 },
		"by a neighbour": func(m *machine) { m.share = 0.4 },
	} {
		c := newCluster(func(i int, m *machine) { m.share -= 0.1 * float64(i%2) })
		c.run(time.Minute)
		starve(&c.machines[0])
		if c.run(24 * time.Hour); c.leader != 2 || !slices.Equal(c.handovers, []time.Duration{time.Minute + (looksMin+1)*Interval}) || c.asked != looksMin+1 {
			t.Errorf("%s: %d leads after handovers at %v, and %d questions", name, c.leader, c.handovers, c.asked)
		}
	}
}

func TestNobodyHandsOverUnlessThatIsLikelyToHelp(t *testing.T) {
	starved := func(others func(*machine)) func(int, *machine) {
		return func(i int, m *machine) {
			if i == 0 {
				m.share = 0.4
			} else {
				others(m)
			}
		}
	}
	for name, x := range map[string]struct {
		wanted float64
		edit   func(int, *machine)
	}{
		"an overload":                     {100, func(int, *machine) {}},
		"all are starved":                 {4, func(_ int, m *machine) { m.share = 0.1 }},
		"the others are a little quicker": {4, starved(func(m *machine) { m.share = 0.55 })},
		"the others are small":            {8, starved(func(m *machine) { m.cores = 4 })},
		"all share their processors":      {4, starved(func(m *machine) { m.place = 0 })},
		"there is next to nothing to do":  {0.2, starved(func(*machine) {})},
	} {
		c := newCluster(x.edit)
		c.wanted = x.wanted
		if c.run(time.Hour); len(c.handovers) > 0 {
			t.Errorf("%s: handovers at %v", name, c.handovers)
		}
	}
}

func TestShortSpellsAreWaitedOut(t *testing.T) {
	c := newCluster(func(int, *machine) {})
	for range 100 {
		c.machines[0].share = 0.1
		c.run(looksMin * Interval)
		c.machines[0].share = 1
		c.run(Interval)
	}
	if len(c.handovers) > 0 {
		t.Error(c.handovers)
	}
}

func TestHandoversThatDoNotHelpBecomeRare(t *testing.T) {
	c := newCluster(func(_ int, m *machine) { m.shareAsLeader = 0.4 })
	if c.run(restMin); len(c.handovers) != 2 {
		t.Errorf("at first: %v", c.handovers)
	}
	c.run(10 * time.Hour)
	c.handovers = nil
	if c.run(12 * restMax); len(c.handovers) > 12*3 {
		t.Errorf("%d in a day", len(c.handovers))
	}
}

func TestReadingsAcrossARestartShowNothing(t *testing.T) {
	long := Reading{At: time.Hour, Ran: time.Minute, Waited: time.Minute}
	for _, pair := range [][2]Reading{{{}, {At: time.Second, Ran: 1}}, {long, {At: time.Second, Ran: 1}}, {{At: time.Second}, long}} {
		if p, ok := paceBetween(pair[0], pair[1]); ok {
			t.Errorf("%+v give %+v", pair, p)
		}
	}
	if _, err := Decode(long.Encode()[1:5]); err == nil {
		t.Error("a part of a reading was taken")
	}
}

// The first three are modelled on real leaders, on machines of eight cores whose network took about two.
func TestThreadsThatWaitForEachOtherAreNotStarved(t *testing.T) {
	for name, x := range map[string]struct {
		ran, waited, busy, stolen, limit float64
		starved                          bool
	}{
		"catching up after a takeover": {4.1, 2.3, 5.6, 0.6, 8, false},
		"taking a bulk load":           {3.6, 2.1, 5.1, 0.3, 8, false},
		"robbed by its host":           {2.5, 2.4, 3.3, 3.5, 8, true},
		"beside two busy loops":        {0.3, 1, 1, 0, 1, true},
		"alone under a low limit":      {0.4, 1.3, 0.4, 0, 0.4, true},
	} {
		of := func(cores float64) time.Duration { return time.Duration(cores * float64(time.Second)) }
		p, ok := paceBetween(Reading{At: of(1)}, Reading{At: of(2), Ran: of(x.ran), Waited: of(x.waited), Busy: of(x.busy), Stolen: of(x.stolen), MilliCores: uint64(1000 * x.limit)})
		if !ok || p.isStarved() != x.starved {
			t.Errorf("%s: %+v", name, p)
		}
	}
}
