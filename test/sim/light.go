package sim

// A kind is how a node is started.
type kind uint8

const (
	fullNode   kind = iota
	roomyLight      // a light node with the disk to be a full one
	smallLight
)

// drawLights adds light nodes. Zones are dealt out evenly, and only if the full nodes have three of them.
func (p *plan) drawLights(d dice) {
	p.nodeCount = min(p.nodeCount, nodesMax-1)
	zoned := p.nodeCount >= 3 && d.chance(0.4)
	for range min(pick(d, 1, 2, 3, 4), nodesMax-p.nodeCount) {
		p.roles[p.nodeCount] = pick(d, roomyLight, roomyLight, smallLight)
		p.nodeCount++
	}
	for i := 0; zoned && i < p.nodeCount; i++ {
		p.zones[i] = []string{"x", "y", "z"}[i%3]
	}
}

// drawLaggardBytes has the logs kept for slow followers in two runs of three.
func (p *plan) drawLaggardBytes(d dice) {
	if p.config.LaggardBytes = pick[int64](d, 0, 32<<10, 1<<20); p.memoryBytes > 0 {
		p.memoryBytes += p.config.LaggardBytes
	}
}

// candidateZones returns the zone of each node that may come to vote.
func (p *plan) candidateZones() (zones []string) {
	for i, zone := range p.zones[:p.nodeCount] {
		if p.roles[i] != smallLight {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (n *node) role() kind { return n.w.roles[n.index] }

// isLight reports whether the process is light now.
func (p *process) isLight() bool { return p.replica != nil && p.replica.Light }

// checkLightsHaveNoPart fails if anything rests on a light process.
func (w *world) checkLightsHaveNoPart() {
	for _, p := range w.processes() {
		if p.isLight() && (w.head.Voters.Contains(p.self) || w.head.Holder == p.self) {
			w.fail("%v is light, and the head is %s", p.self, describeHead(&w.head))
		}
		if p.node.role() == smallLight && !p.isLight() {
			w.fail("%v has turned full, though it has no room", p.self)
		}
	}
}

// lightSwarm is the script of every seed with light nodes.
func lightSwarm(w *world) {
	endings := []func(*world){loseFollower, cutForGood, stopAll}
	if w.fullVoters() > 2 {
		endings = append(endings, loseLeader, loseVoterForGood)
	}
	swarmThen(w, endings...)
}

// loseVoterForGood requires the nodes that are left to fill as many seats as they can.
func loseVoterForGood(w *world) {
	w.runFor(w.config.BucketTimeout + second) // for what the faults set in motion
	w.awaitHealth()
	lost, left := w.node(pick(w.dice, w.head.Voters...).Name), w.plan
	left.roles[lost.index] = smallLight
	w.say("", "A VOTER IS LOST")
	destruction(w, lost)
	w.await(mendLimit, func() string {
		if w.head.Voters.Names(lost.name) || len(w.head.Voters) < left.fullVoters() {
			return "the voter has not been replaced"
		}
		return ""
	})
	w.awaitService(mendLimit, w.others(lost)...)
}
