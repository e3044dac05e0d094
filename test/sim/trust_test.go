package sim

import (
	"io"
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// TestTrustedDiskSeeds runs a fiftieth as many seeds as TestSeeds, in which most nodes have --trust-disks. Their
// disks may be emptied, and only the others' are rolled back or damaged. Half of the seeds have --succession too.
func TestTrustedDiskSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+49)/50, runTrustedDiskSeed) }

func runTrustedDiskSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed ^ 1<<56)
	w := drawWorld(seed+1<<55, trace, func(p *plan) {
		if seed%2 == 0 {
			p.drawSuccession(d)
		}
		p.drawOutages(d)
		for i := range p.trusted {
			p.trusted[i] = d.chance(0.75)
		}
		p.keepLaggards(seed)
	})
	return w, w.play(swarm)
}

func trustingPlan() plan {
	p := unflushedPlan()
	p.trusted = [nodesMax]bool{true, true, true}
	return p
}

func TestTwoTrustedDisksGoOnAfterAllThreeNodesHaveLostPower(t *testing.T) {
	t.Parallel()
	for _, setting := range []protocol.Succession{protocol.SuccessionOff, always} {
		t.Run(setting.String(), func(t *testing.T) {
			p := trustingPlan()
			p.config.Succession = setting
			tell(t, p, func(w *world) {
				old := w.holder()
				blackout(w, nil)
				for _, n := range w.others(old) {
					n.start()
				}
				w.expectGap(4*second, 3*second)
				old.start()
			})
		})
	}
}

// The leader and one follower have confirmed writes that the other lacks, and that follower's disk loses them.
func TestADiskThatIsEmptyOrNotTrustedDoesNotStandInForItsVoter(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*node){
		"empty":       (*node).wipeDisk,
		"not trusted": func(n *node) { n.w.trusted[n.index] = false; n.rollBackDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, trustingPlan(), func(w *world) {
				old := w.holder()
				behind, forgetful := w.others(old)[0], w.others(old)[1]
				forgetful.backup = forgetful.disk.Clone()
				behind.losePower()
				w.awaitService(second, old)
				blackout(w, nil)
				lose(forgetful)
				behind.start()
				forgetful.start()
				epoch := w.head.Epoch
				w.runFor(6 * second)
				w.expect(w.head.Epoch == epoch, "they wait for the third node")
				old.start()
			})
		})
	}
}

func init() {
	mistakes = append(mistakes,
		mistake{name: "an empty disk is trusted", story: "TestADiskThatIsEmptyOrNotTrusted", edits: []edit{
			{"replication/protocol/closing.go", "r.Remembers && r.Trusted", "r.Trusted"}}},
		mistake{name: "every disk is trusted", story: "TestADiskThatIsEmptyOrNotTrusted", edits: []edit{
			{"replication/protocol/closing.go", "r.Remembers && r.Trusted", "r.Remembers"}}})
}
