package protocol

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A leader spreads the voters evenly over the zones, so that no zone holds a quorum unless
// it must. The voters outside any one zone then have every confirmed write between them, and
// are enough to seal the epoch.
//
// None of this bears on safety. Zones only decide which set the leader asks for, and that
// set comes into force by the same change as any other.

// A probation keeps a node that fails again and again from moving the voters each time that it
// recovers. During it the node may fill a vacancy, but may not displace a healthy voter.
type probation struct {
	voted    bool     // the node was a healthy voter when the leader last looked
	failedAt MonoTime // when it last ceased to be one through a fault of its own
	endsAt   MonoTime
}

// updateProbation begins p's probation if it has just failed as a voter, and had done so lately.
func (l *leader) updateProbation(p *peer) {
	healthy, b := l.healthy(p), &p.probation
	if b.voted && !healthy {
		if l.m.now < b.failedAt+2*l.m.probationLength() {
			b.endsAt = l.m.now + l.m.probationLength()
		}
		b.failedAt = l.m.now
	}
	b.voted = healthy && l.inForce(p.member)
}

// chooseVoters returns up to count of the healthy voters and the healthy others. Each in turn
// comes from a zone that has the fewest so far, and is the earliest such candidate. So a voter
// keeps its place unless another node makes the spread more even, and without zones the
// result is just the first count candidates.
func (l *leader) chooseVoters(voters, others head.Voters, count int) (chosen head.Voters) {
	type candidate struct {
		process head.Member
		zone    string
	}
	var candidates []candidate
	for i, process := range slices.Concat(voters, others) {
		wouldDisplace := i >= len(voters) && len(voters) >= count
		if !wouldDisplace || l.m.now >= l.peerFor(process).probation.endsAt {
			candidates = append(candidates, candidate{process, l.m.zoneOf(process)})
		}
	}
	inZone := map[string]int{}
	for len(chosen) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Compare(inZone[a.zone], inZone[b.zone]) })
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c == best })
		chosen = append(chosen, best.process)
		inZone[best.zone]++
	}
	return chosen
}

// zoneOf returns a process's zone. It is empty if the process has none, or if its record
// has not been read.
func (m *Machine) zoneOf(process head.Member) string {
	record, _ := m.recordOf(process)
	return record.Zone
}
