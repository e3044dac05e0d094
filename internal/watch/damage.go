package watch

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// etcd's Go client drops the reason for which a watch was canceled, and only closes its channel. It does pass
// on why one was refused. So a stream remembers the watches that damage has ended, and refuses the first attempt
// to start each again. Later attempts read the bucket, which may have been mended.

const (
	casualtiesMax = 16
	casualtyKept  = time.Minute
)

// A casualty is a watch that could not go on from a revision.
type casualty struct {
	Request
	stuckAt int64
	damage  error
	at      time.Time
}

// DamageReason is what a client is told of damage that its watch has met.
func DamageReason(damage error) string {
	return string(bytes.ToValidUTF8(fmt.Append(nil, "cairn: cannot read the history: ", damage), []byte("?")))
}

// noteCasualty needs the stream's lock. It passes over a watch with long keys, which no account would be charged for.
func (s *Stream) noteCasualty(w *watcher, stuckAt int64, damage error) {
	if damage != nil && w.cost() == 1 {
		s.casualties = append(s.casualties[max(0, len(s.casualties)+1-casualtiesMax):], casualty{w.Request, stuckAt, damage, time.Now()})
	}
}

// repeats returns the damage that has just ended a watch like r, or nil, and forgets it. It needs the stream's lock.
func (s *Stream) repeats(r Request) error {
	for i, c := range s.casualties {
		if time.Since(c.at) < casualtyKept && max(c.Start, 1) <= r.Start && r.Start <= c.stuckAt && c.PrevKV == r.PrevKV &&
			c.NoPut == r.NoPut && c.NoDelete == r.NoDelete && bytes.Equal(c.Range.Start, r.Range.Start) && bytes.Equal(c.Range.End, r.Range.End) {
			s.casualties = slices.Delete(s.casualties, i, i+1)
			return c.damage
		}
	}
	return nil
}
