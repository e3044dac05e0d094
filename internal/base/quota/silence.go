package quota

import "time"

// A silence is a time in which writes were under way and none was answered, as in a takeover or while the process is paused.
// What waits through one has not waited for other writes, so it is no sign of an overload.
type silence struct {
	underWay int
	since    time.Time // the last answer, or else when those began

	// These are of the longest that has ended, for as long as it could be half of some write's wait.
	began, ended time.Time
}

func (s *silence) notePassed(now time.Time) {
	if s.underWay++; s.underWay == 1 {
		s.since = now
	}
}

func (s *silence) noteLeft(answered bool, now time.Time) {
	if s.underWay--; answered || s.underWay == 0 {
		s.note(s.since, now)
		s.since = now
	}
}

func (s *silence) note(began, ended time.Time) {
	if last := s.ended.Sub(s.began); ended.Sub(began) > last || ended.Sub(s.ended) > last {
		s.began, s.ended = began, ended
	}
}

// longestSince returns how much of the time since then one silence has taken.
func (s *silence) longestSince(then, now time.Time) time.Duration {
	longest := min(s.ended.Sub(s.began), s.ended.Sub(then))
	if s.underWay > 0 {
		longest = max(longest, min(now.Sub(s.since), now.Sub(then)))
	}
	return longest
}
