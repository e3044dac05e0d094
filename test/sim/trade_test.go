package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// -trade prints the table of journal/700-the-line-of-succession.md. It is off because it takes minutes. Give it after a change to when the line opens.
var trade = flag.Bool("trade", false, "compare the settings of --succession under the same faults")

// The bucket is in its state from 10 s before each fault until the fault ends, 30 s later.
func TestEachSettingOfSuccessionMendsAfterTheSameFaults(t *testing.T) {
	if !*trade {
		t.Skip("give -trade")
	}
	ofFollowers := func(count int, f fault) fault {
		return func(w *world, leader *node) func() {
			end := func() {}
			for _, n := range w.others(leader)[:count] {
				end = both(end, f(w, n))
			}
			return end
		}
	}
	faults := map[string]fault{
		"leader killed": kill, "leader silent": powerLoss, "leader cut off": isolation,
		"follower silent": ofFollowers(1, powerLoss), "both followers silent": ofFollowers(2, powerLoss),
	}
	for state, weather := range map[string]fault{"well": ofFollowers(0, nil), "slow": slowPuts, "down": bucketOutage} {
		for name, strike := range faults {
			t.Run(state+" "+name, func(t *testing.T) {
				t.Parallel()
				row := "| " + state + " | " + name + " |"
				for _, setting := range []protocol.Succession{protocol.SuccessionOff, auto, always} {
					var seconds []float64
					for seed := range *tellings {
						seconds = append(seconds, timeWithoutWrites(t, seed, setting, weather, strike).Seconds())
					}
					slices.Sort(seconds)
					row += fmt.Sprintf(" %.2f (%.2f) |", seconds[len(seconds)/2], slices.Max(seconds))
				}
				t.Log(row)
			})
		}
	}
}

// timeWithoutWrites returns the longest gap between confirmed writes, from the fault until writes flow after it.
func timeWithoutWrites(t *testing.T, seed uint64, setting protocol.Succession, weather, strike fault) time.Duration {
	p := usualPlan(3, 3)
	p.config.Succession, p.heartbeats = setting, true
	w := newWorld(p, newDice(seed), nil)
	err := w.play(func(w *world) {
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitHealth()
		w.awaitOutageLease()
		heal := weather(w, nil)
		w.runFor(9*second + w.about(second))
		w.longestGap = 0
		heal = both(heal, strike(w, w.holder()))
		w.runFor(30 * second)
		heal()
		w.awaitHealth()
	})
	if err != nil {
		t.Fatal(err)
	}
	return w.longestGap
}
