package rivals

import "time"

// A pace is how soon a node may expect a key to change, once it has told a loser.
type pace struct {
	attempt time.Duration // the last that went to the leader
	// round is the usual time from telling a loser until its key has changed. Most of that may be spent
	// at a client or a proxy that is busy, and to tell more losers would make those busier still.
	round      time.Duration
	spentUntil time.Time // by spares
}

const (
	roundMin, roundMax = 5 * time.Millisecond, time.Second
	// A loser's next attempt costs its client loserCostMax at most. So a few cannot be why it is slow, and are not kept waiting for it.
	loserCostMax = 200 * time.Microsecond
	// betweenLooksMax keeps an attempt that has waited out a stall from putting the next look off.
	betweenLooksMax = 50 * time.Millisecond
	// While rounds are slow, a node tells a loser out of turn once in spareEvery, and saves up for spareSaved.
	// That serves a few contested keys in full, and is too little to keep the node busy however many there are.
	spareEvery, spareSaved = 4 * time.Millisecond, 100 * time.Millisecond
)

func (p pace) usual() time.Duration { return min(max(p.round, p.attempt, roundMin), roundMax) }

// patience is how long a key may be unchanged before it counts as quiet, while so many losers wait at the node.
func (p pace) patience(waiting int64) time.Duration {
	return min(2*p.usual(), 3*max(p.attempt, roundMin)+time.Duration(waiting)*loserCostMax)
}

// spares reports whether a loser may be told out of turn. Without that, one node's callers could keep
// a key to themselves, and a line of losers who do not try again would grow while newcomers win.
func (p *pace) spares(now time.Time) bool {
	if p.usual() < slowAttempt {
		return true
	}
	if p.spentUntil.After(now) {
		return false
	}
	p.spentUntil = now.Add(spareEvery - min(now.Sub(p.spentUntil), spareSaved))
	return true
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
