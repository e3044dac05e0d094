package fair

import (
	"slices"
	"time"
)

// LaneBits of a Member tell one caller's lines apart.
const LaneBits = 2

const (
	// A caller is remembered for companyLasts. Their costs are compared each companyInterval, once those come to companyCostMin.
	companyLasts    = 10 * time.Second
	companyInterval = 250 * time.Millisecond
	companyCostMin  = 1000
	// Callers are alike if none has more than one part in alikeShare of the cost.
	alikeShare = 16
)

// A Company tells whether anyone would gain if heavy callers were held back, which costs throughput.
// Nobody would if one caller is alone, or all are alike. The zero Company is ready.
type Company struct {
	last       Caller
	mixedUntil time.Duration
	alike      bool

	costs     [64]int64 // by a hash of the caller
	compareAt time.Duration
}

// Note takes a request, at a time by any steady clock that is past 0.
func (c *Company) Note(claim Claim, now time.Duration) {
	caller := Caller{claim.Group, claim.Member >> LaneBits}
	if caller != c.last && c.last != (Caller{}) {
		c.mixedUntil = now + companyLasts
	}
	c.last = caller
	c.costs[(caller.Group+caller.Member)*0x9e3779b97f4a7c15>>58] += claim.Cost
	if now < c.compareAt {
		return
	}
	var total int64
	for _, cost := range c.costs {
		total += cost
	}
	c.alike, c.compareAt = total >= companyCostMin && slices.Max(c.costs[:]) <= total/alikeShare, now+companyInterval
	clear(c.costs[:])
}

// IsMixed reports whether there have lately been callers that differ.
func (c *Company) IsMixed(now time.Duration) bool { return now < c.mixedUntil && !c.alike }
