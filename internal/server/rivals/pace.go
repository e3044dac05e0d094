package rivals

import "time"

// A pace is how soon a node may expect a key to change, once it has told a loser.
type pace struct {
	attempt time.Duration // the last that went to the leader
	// round is the usual time from telling a loser until its key has changed. Most of that may be spent
	// at a client or a proxy that is busy, and to tell more losers would make those busier still.
	round time.Duration
}

const (
	roundMin, roundMax = 5 * time.Millisecond, time.Second
	// A loser's next attempt costs its client loserCostMax at most. So a few cannot be why it is slow, and are not kept waiting for it.
	loserCostMax = 200 * time.Microsecond
	// betweenLooksMax keeps an attempt that has waited out a stall from putting the next look off.
	betweenLooksMax = 50 * time.Millisecond
)

func (p pace) usual() time.Duration { return min(max(p.round, p.attempt, roundMin), roundMax) }

// patience is how long a key may be unchanged before it counts as quiet, while so many losers wait at the node.
func (p pace) patience(waiting int64) time.Duration {
	return min(2*p.usual(), 3*max(p.attempt, roundMin)+time.Duration(waiting)*loserCostMax)
}

// noteRound learns from one round. A long one may have been won by a loser that was told later, so its time
// says little, and losers who give up would lengthen the rounds without end. It therefore adds only a little.
func (p *pace) noteRound(took time.Duration) {
	if p.round = max(p.round, roundMin); took > 2*p.usual() {
		p.round = p.usual() + p.usual()/32
	} else {
		p.round += (took - p.round) / 8
	}
}
