package node

import (
	"testing"
	"time"
)

func TestStampsPassOverAJumpOfTheWallClockUnlessItLasts(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 2 * time.Second, -time.Hour} {
		var clock steadyClock
		start, elapsed := time.Unix(1e9, 0), 24*time.Hour
		// run returns the error of the last stamp.
		run := func(d, off time.Duration) (stampOff time.Duration) {
			for end := elapsed + d; elapsed < end; elapsed += time.Second {
				stampOff = time.UnixMilli(clock.at(elapsed, start.Add(elapsed+off)).Wall).Sub(start.Add(elapsed))
			}
			return stampOff
		}
		run(time.Minute, 0)
		for range 30 {
			if during, after := run(3*time.Second, jump), run(time.Second, 0); during != 0 || after != 0 {
				t.Fatalf("a jump of %v for 3 s put stamps off by %v, and then by %v", jump, during, after)
			}
		}
		if got := run(2*wallStepHold, jump); got != jump {
			t.Errorf("a lasting jump of %v moved stamps by %v", jump, got)
		}
	}
}

func TestAClockSaysForAMinuteBeforeItStepsBackHowFarItMayBeAhead(t *testing.T) {
	for jump, want := range map[time.Duration]time.Duration{-time.Hour: time.Hour, time.Hour: 0} {
		var clock steadyClock
		start, booted := time.Unix(1e9, 0), 24*time.Hour
		clock.at(booted, start)
		for d := time.Second; d <= wallStepHold; d += time.Second {
			if got := clock.at(booted+d, start.Add(d+jump)).WallDoubt; got != want {
				t.Fatalf("%v after a jump of %v: %v", d, jump, got)
			}
		}
		if d := 2 * wallStepHold; clock.at(booted+d, start.Add(d+jump)).WallDoubt != 0 {
			t.Errorf("it still doubts a jump of %v that it has followed", jump)
		}
	}
}
