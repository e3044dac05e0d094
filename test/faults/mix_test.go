package faults

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

var seed = flag.Uint64("seed", 1, "picks the faults of the random mixes")

func TestRandomMixOfFaults(t *testing.T) {
	parallel(t)
	for stream, shape := range []struct {
		name            string
		nodes, replicas int
		flags           []string
	}{
		{"3 nodes", 3, 3, nil}, {"5 nodes", 5, 5, nil}, {"3 voters and 2 learners", 5, 3, nil}, {"bucket mode", 3, 1, nil},
		// What otherwise takes hundreds of megabytes: voters relay, and replay bypasses the cache.
		{"relayed learners", 5, 3, []string{"--direct-bytes", "0", "--cache-bytes", "0"}},
	} {
		t.Run(shape.name, func(t *testing.T) {
			tr := begin(t, setup{nodes: shape.nodes, replicas: shape.replicas, flags: append(shape.flags, "--lease", shortLease.String())})
			m := mix{tr, rand.New(rand.NewPCG(*seed, uint64(stream)))}
			for _, n := range tr.cluster.Nodes() {
				tr.must(n.BackUpDisk())
			}
			// Each fault comes once before any comes twice.
			names := slices.Sorted(maps.Keys(nodeFaults))
			m.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			for round := range sized(6, len(names)) {
				m.round(names[round])
			}
			tr.end()
		})
	}
}

// A mix draws faults that stay within what Cairn promises to survive.
type mix struct {
	*trial
	random *rand.Rand
}

// A nodeFault strikes a node and returns. mend undoes it.
type nodeFault struct {
	strike func(mix, *cluster.Node)
	// losesData faults are only for a minority.
	losesData bool
	// After a clean fault to a minority, the rest must confirm writes unaided.
	clean bool
}

var nodeFaults = map[string]nodeFault{
	"kill":  {clean: true, strike: func(_ mix, n *cluster.Node) { n.Kill() }},
	"pause": {clean: true, strike: func(_ mix, n *cluster.Node) { n.Pause() }},
	"stop":  {clean: true, strike: func(m mix, n *cluster.Node) { m.must(n.Stop(m.patience())) }},
	"restart at once": {clean: true, strike: func(m mix, n *cluster.Node) {
		n.Kill()
		m.must(n.Start())
	}},
	"wipe": {clean: true, losesData: true, strike: func(m mix, n *cluster.Node) {
		n.Kill()
		m.must(n.WipeDisk())
		m.must(n.Start())
	}},
	"roll back": {clean: true, losesData: true, strike: func(m mix, n *cluster.Node) {
		n.Kill()
		m.must(n.RollBackDisk())
		m.must(n.Start())
	}},
	"fill the disk": {losesData: true, strike: func(m mix, n *cluster.Node) { m.must(n.SetDiskFull(true)) }},
	"isolate":       {clean: true, strike: func(m mix, n *cluster.Node) { m.cluster.Isolate(n) }},
	"cut some links": {strike: func(m mix, n *cluster.Node) {
		for _, other := range m.cluster.Others(n) {
			if m.random.IntN(2) == 0 {
				m.cluster.Cut(n, other)
			}
			if m.random.IntN(2) == 0 {
				m.cluster.Cut(other, n)
			}
		}
	}},
	"cut from the bucket": {strike: func(m mix, n *cluster.Node) {
		m.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }, n)
	}},
}

// weathers are how the bucket behaves meanwhile.
var weathers = []struct {
	name   string
	change func(*emulator.Settings)
}{
	{"slow", func(s *emulator.Settings) { s.PutLatency = emulator.Span{Min: time.Second, Max: 2 * time.Second} }},
	{"failing", func(s *emulator.Settings) { s.FailureRate = 0.3 }},
	{"losing replies", func(s *emulator.Settings) { s.LostReplyRate = 0.3 }},
	{"landing puts late", func(s *emulator.Settings) {
		s.LatePutRate, s.LatePutDelay = 0.3, emulator.Span{Min: 100 * time.Millisecond, Max: 4 * time.Second}
	}},
	{"gone", func(s *emulator.Settings) { s.Outage = emulator.OutageErrors }},
}

func (m mix) round(name string) {
	m.leader() // some node must say that it leads before each round
	fault, weather := nodeFaults[name], "as usual"
	if m.random.IntN(2) == 0 {
		w := weathers[m.random.IntN(len(weathers))]
		weather = w.name
		m.setBucket(w.change)
		time.Sleep(m.while(time.Second))
	}
	// Only a leader with neither voters nor the bucket may stop saying that it leads.
	if m.cluster.Replicas() > 1 || weather != "gone" {
		m.leader()
	}
	victims, minority := m.victims(!fault.losesData && m.random.IntN(3) == 0)
	m.Logf("%s: %s %v, with the bucket %s", time.Now().Format("15:04:05.000"), name, victims, weather)
	if name == "stop" && weather == "gone" {
		fault = nodeFaults["kill"] // a clean stop needs the bucket
	}
	for _, n := range victims {
		fault.strike(m, n)
		time.Sleep(m.while(300 * time.Millisecond)) // so that the next may fall within a takeover
	}
	if fault.clean && minority && weather == "as usual" {
		m.awaitWrites(m.cluster.Others(victims...)...)
	}
	time.Sleep(m.while(sized(3*time.Second, 7*time.Second)))
	for _, endpoint := range m.endpoints(victims...) {
		m.load.Burst(endpoint)
	}
	m.mend()
	m.awaitWrites(m.cluster.Nodes()...)
	m.must(m.cluster.AwaitReady(m.patience()))
}

func (m mix) while(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit)))
}

// victims draws a minority of the nodes, or if allowed any number. The leader
// is usually the first. In bucket mode no disk matters, so any one node will do.
func (m mix) victims(anyNumber bool) (victims []*cluster.Node, minority bool) {
	holder, all := m.head().Holder.Name, m.cluster.Nodes()
	leader := all[slices.IndexFunc(all, func(n *cluster.Node) bool { return n.Name == holder })]
	nodes := m.cluster.Others(leader)
	m.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = slices.Insert(nodes, m.random.IntN(3)/2*len(nodes), leader)
	if anyNumber {
		return nodes[:2+m.random.IntN(len(nodes)-1)], false
	}
	return nodes[:max(1, (m.cluster.Replicas()-1)/2)], true
}
