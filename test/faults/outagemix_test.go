package faults

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// outageMixLoad is light enough for six nodes on a few cores, and spills within seconds.
var outageMixLoad = load.Size{Writes: 1000, Reads: 150, WritesWithIDs: 50, Keys: 10_000, ValueBytes: 2000, NarrowWatchers: 8, CompactBehind: 20 * time.Second}

// Each fault strikes once the bucket has been down for longer than the default leader lease, and the leader
// has spilled. At random places among them, --replicas changes.
func TestRandomMixOfFaultsInLongOutages(t *testing.T) {
	if !*full {
		t.Skip("takes minutes, so it needs -full")
	}
	for stream, shape := range []struct {
		name     string
		setup    setup
		faults   map[string]func(*outageMix)
		replicas []int // to go through, and the last is the first again
	}{
		{"zones and trusted disks", setup{nodes: len(threeZones), zones: threeZones, flags: trusting.flags}, quorumFaults, []int{5, 3}},
		{"grpc-go", setup{zones: []string{"x", "y", "z"}, flags: []string{"--grpc-server", "grpc-go"}}, quorumFaults, []int{0, 3}},
		{"one voter", setup{replicas: 1, zones: []string{"x", "y", "z"}, flags: trusting.flags}, soleVoterFaults, []int{3, 0, 1}},
	} {
		t.Run(shape.name, func(t *testing.T) {
			s := shape.setup
			s.size, s.flags = outageMixLoad, slices.Concat(s.flags, []string{"--outage-lease", "1h", "--backlog-bytes", "16MiB"})
			m := &outageMix{mix: mix{begin(t, s), rand.New(rand.NewPCG(*seed, uint64(stream)))}}
			names := slices.Sorted(maps.Keys(shape.faults))
			m.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			changeAfter := m.random.IntN(len(names))
			for round, name := range names {
				m.outage(name, shape.faults[name])
				if round == changeAfter {
					for _, replicas := range shape.replicas {
						m.changeReplicas(replicas)
					}
				}
			}
			rec := m.end()
			for _, stop := range m.stops {
				m.requireNoWrites(rec, stop.from, stop.until)
			}
		})
	}
}

func TestWritesStopWhenTheOutageLeaseEndsAndReadsGoOn(t *testing.T) {
	if !*full {
		t.Skip("takes a minute, so it needs -full")
	}
	const outageLease = 30 * time.Second
	tr := begin(t, setup{size: outageMixLoad, flags: []string{"--outage-lease", outageLease.String()}})
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	ended := tr.load.Now() + outageLease
	time.Sleep(tr.head().Lease)
	tr.awaitWrites(tr.cluster.Nodes()...)
	time.Sleep(ended - tr.load.Now())
	tr.runLoad()
	tr.requireReadsAndWatches()
	back := tr.load.Now()
	tr.requireNoWrites(tr.end(), ended, back)
}

// An outageMix is a mix whose faults strike while the bucket is down.
type outageMix struct {
	mix
	// The roles when the present outage began. Followers are the other voters, in a random order.
	holder    *cluster.Node
	followers []*cluster.Node
	// stops are the times in which no write may be confirmed.
	stops []struct{ from, until record.Time }
}

// quorumFaults are for three voters, each in a zone of its own.
var quorumFaults = map[string]func(*outageMix){
	"restart a follower's zone": func(m *outageMix) {
		m.restart(m.inZoneOf(m.followers[0])...)
		m.requireService()
	},
	"restart both followers": func(m *outageMix) {
		m.restart(m.followers...)
		m.stayStopped()
	},
	"stall the leader": (*outageMix).stallLeader,
	"lose the leader's zone with its disks": func(m *outageMix) {
		lost := m.inZoneOf(m.holder)
		m.wipe(lost...)
		m.stayStopped()
		m.restoreBucket()
		m.awaitWrites(m.cluster.Others(lost...)...)
	},
	"isolate the leader's zone, which alone stays without the bucket": func(m *outageMix) {
		lost := m.inZoneOf(m.holder)
		m.cluster.Isolate(lost...)
		m.keepFromBucket(lost...)
		m.awaitWrites(m.cluster.Others(lost...)...)
		m.burst(lost...)
	},
	"isolate a quorum, which alone stays without the bucket": func(m *outageMix) {
		quorum := []*cluster.Node{m.holder, m.followers[0]}
		m.cluster.Isolate(quorum...)
		m.keepFromBucket(quorum...)
		time.Sleep(m.head().Lease * 6 / 5) // for the others to see the ordinary lease run out
		m.burst(m.cluster.Nodes()...)
		m.awaitWrites(quorum...)
	},
	"kill every node": func(m *outageMix) {
		together(m.cluster.Nodes(), (*cluster.Node).Kill)
		if m.head().TrustDisks {
			m.restoreBucket()
			m.restartAndAwaitWrites(m.cluster.Others(m.inZoneOf(m.holder)...)...)
		}
	},
	"kill the leader while it uploads the spill": (*outageMix).killLeaderInTheDrain,
}

// soleVoterFaults are for one voter with learners.
var soleVoterFaults = map[string]func(*outageMix){
	"restart the learners": func(m *outageMix) {
		m.restart(m.cluster.Others(m.holder)...)
		m.requireService()
	},
	"restart the voter": func(m *outageMix) {
		m.holder.Kill() // it writes no local snapshot, since it would have no leader to follow
		m.must(m.holder.Start())
		m.stayStopped()
	},
	"stall the leader": (*outageMix).stallLeader,
	"isolate the voter, which alone stays without the bucket": func(m *outageMix) {
		m.cluster.Isolate(m.holder)
		m.keepFromBucket(m.holder)
		time.Sleep(m.head().Lease * 6 / 5) // for the others to see the ordinary lease run out
		m.burst(m.cluster.Nodes()...)
		m.awaitWrites(m.holder)
	},
	"kill every node, and empty the learners' disks": func(m *outageMix) {
		m.holder.Kill()
		m.wipe(m.cluster.Others(m.holder)...)
	},
	"kill the leader while it uploads the spill": (*outageMix).killLeaderInTheDrain,
}

func (m *outageMix) outage(name string, strike func(*outageMix)) {
	kinds := []emulator.Outage{emulator.OutageErrors, emulator.OutageSilence, emulator.OutageWrites}
	kind := kinds[m.random.IntN(len(kinds))]
	m.setBucket(func(s *emulator.Settings) { s.Outage = kind })
	time.Sleep(m.head().Lease + m.while(3*time.Second))
	m.holder = m.leader()
	h := m.head()
	m.followers = slices.DeleteFunc(m.cluster.Others(m.holder), func(n *cluster.Node) bool { return !votes(h, n) })
	if len(m.followers) > 1 && m.random.IntN(2) == 0 {
		slices.Reverse(m.followers)
	}
	m.Logf("%s: %s, in an outage of %s; %s leads %v", time.Now().Format("15:04:05.000"), name, kind, m.holder, m.followers)
	m.requireService()
	m.awaitSpill(m.holder, "spill", func(chunks int) bool { return chunks > 0 })
	strike(m)
	m.mend()
}

// mend ends all faults, and waits until the cluster is as it was before them.
func (m *outageMix) mend() {
	m.heal()
	m.awaitAllVote()
	m.awaitWrites(m.cluster.Nodes()...)
	m.awaitDrained()
	if m.askedReplicas() >= 3 {
		m.awaitSpread()
	}
	m.must(m.cluster.AwaitReady(m.waitContext()))
}

// changeReplicas restarts the nodes in a random order, and then pauses the leader until it has been replaced.
// The only voter cannot be replaced, so it is killed and started again.
func (m *outageMix) changeReplicas(replicas int) {
	m.Logf("%s: change --replicas to %d", time.Now().Format("15:04:05.000"), replicas)
	nodes := m.cluster.Nodes()
	m.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	(&rollout{trial: m.trial}).restart(nodes, "--replicas", strconv.Itoa(replicas))
	m.awaitReplicas(replicas)
	if replicas == 0 {
		m.awaitHead("a standby", func(h head.Head) bool { return h.Standby.Name != "" })
	}
	if old := m.leader(); replicas == 1 {
		old.Kill()
	} else {
		paused := time.Now()
		old.Pause()
		m.awaitSuccessor(old)
		m.Logf("the others wrote %v after the leader was paused", time.Since(paused).Round(time.Millisecond))
		m.burst(old)
	}
	m.mend()
}

func (m *outageMix) stallLeader() {
	m.holder.Pause()
	time.Sleep(time.Second + m.while(3*time.Second))
	m.burst(m.holder)
	m.holder.Resume()
	m.requireService()
	m.cluster.Isolate(m.holder)
	time.Sleep(time.Second + m.while(3*time.Second))
	m.cluster.Heal()
	m.requireService()
}

func (m *outageMix) killLeaderInTheDrain() {
	before := m.head().Tip.Revision
	m.restoreBucket()
	h := m.awaitHead("the first upload", func(h head.Head) bool { return h.Tip.Revision > before })
	m.holder.Kill()
	m.Logf("the bucket had gone from revision %d to %d of %d", before, h.Tip.Revision, m.load.Revision())
}

func (m *outageMix) requireService() {
	m.Helper()
	m.awaitWrites(m.cluster.Nodes()...)
	m.requireReadsAndWatches()
}

// stayStopped lets the load run, and notes that none of its writes may be confirmed meanwhile.
func (m *outageMix) stayStopped() {
	from := m.load.Now()
	m.runLoad()
	m.stops = append(m.stops, struct{ from, until record.Time }{from, m.load.Now()})
}

// restart kills nodes that have a local snapshot, and starts them again.
func (m *outageMix) restart(nodes ...*cluster.Node) {
	for _, n := range nodes {
		m.awaitLocalSnapshot(n)
	}
	together(nodes, (*cluster.Node).Kill)
	for _, n := range nodes {
		m.must(n.Start())
	}
}

func (m *outageMix) wipe(nodes ...*cluster.Node) {
	together(nodes, (*cluster.Node).Kill)
	for _, n := range nodes {
		m.must(n.WipeDisk())
	}
}

func (m *outageMix) burst(nodes ...*cluster.Node) {
	for _, endpoint := range m.endpoints(nodes...) {
		m.load.Burst(endpoint)
	}
}

func (m *outageMix) restoreBucket() { m.setBucket(func(*emulator.Settings) {}) }

// keepFromBucket ends the outage for all but the given nodes.
func (m *outageMix) keepFromBucket(nodes ...*cluster.Node) {
	m.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }, nodes...)
	m.restoreBucket()
}
