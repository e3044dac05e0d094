package pace

import "time"

const (
	// Interval is how often a leader that takes writes should Look.
	Interval = time.Second
	spanMax  = 5 * Interval

	// A leader is starved if it asks for wantedMin cores, and gets less than shareMax of what it asks for.
	wantedMin, shareMax = 0.5, 2.0 / 3
	// A voter is much quicker if its share is quicker times the leader's, and it could have as many times the cores that the leader gets.
	quicker = 1.5
	// That must hold at looksMin looks in a row.
	looksMin = 3

	// A node that has handed over declines the lease for restMin, and twice as long each further time, up to restMax.
	// So if no handover helps, they cease once each voter has had its turn. It is forgiven after twice restMax.
	restMin, restMax = 2 * time.Minute, 2 * time.Hour
)

// A Judge decides for one node. The zero Judge is ready, and it is not safe for concurrent use.
type Judge struct {
	own    Reading
	voters map[string]candidate

	rest     time.Duration
	handedAt time.Duration
}

type candidate struct {
	last  Reading
	looks int // in a row, at which it was much quicker
}

// A Verdict says to whom to hand over, and why.
type Verdict struct {
	Successor   string
	Own, Theirs Pace
}

// Look takes a leader's own reading. Only if that is starved does it call ask, for those of the other voters that could take over.
func (j *Judge) Look(own Reading, ask func() map[string]Reading) (best Verdict, found bool) {
	before, voters := j.own, j.voters
	j.own, j.voters = own, nil
	pace, ok := paceBetween(before, own)
	if !ok || !pace.isStarved() {
		return best, false
	}
	j.voters = map[string]candidate{}
	for name, now := range ask() {
		c := candidate{last: now}
		theirs, ok := paceBetween(voters[name].last, now)
		if ok && !now.Declines && now.Place != own.Place && theirs.outdoes(pace, now.MilliCores) {
			c.looks = voters[name].looks + 1
		}
		if j.voters[name] = c; c.looks >= looksMin && theirs.Share > best.Theirs.Share {
			best, found = Verdict{name, pace, theirs}, true
		}
	}
	return best, found
}

func (p Pace) isStarved() bool { return p.Share < shareMax && p.Cores >= wantedMin*p.Share }

func (p Pace) outdoes(leader Pace, milliCores uint64) bool {
	return p.Share >= quicker*leader.Share && p.Share*float64(milliCores)/1000 >= quicker*leader.Cores
}

// HandedOver notes that a Verdict has been acted on, at that time by the node's readings.
func (j *Judge) HandedOver(at time.Duration) {
	switch {
	case j.Declines(at): // it has had to ask again
	case at-j.handedAt > 2*restMax:
		j.rest = restMin
	default:
		j.rest = min(max(2*j.rest, restMin), restMax)
	}
	j.handedAt, j.voters = at, nil
}

// Declines reports whether the node should not be handed the lease for being quicker. It still takes part in any other takeover.
func (j *Judge) Declines(at time.Duration) bool { return at < j.handedAt+j.rest }
