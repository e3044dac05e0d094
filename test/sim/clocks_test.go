package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func timedPlan(nodes, replicas int) plan {
	p := usualPlan(nodes, replicas)
	p.timed = true
	return p
}

// Only a time that is near the leader's death may be refused.
func TestARestoreToATimeGivesWhatWasShownThenThroughPausesAndAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for name, replicas := range map[string]int{"voters": 3, "none": 1} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, timedPlan(3, replicas), func(w *world) {
				type sample struct {
					at       time.Time
					revision int64
					healthy  bool
				}
				var samples []sample
				const perSecond = 4
				observe := func(idle, healthy bool) {
					for w.idle = idle; ; {
						w.runFor(second / perSecond)
						if samples = append(samples, sample{w.wall(), w.states[w.shown].Revision(), healthy}); len(samples)%(6*perSecond) == 0 {
							return
						}
					}
				}
				observe(false, true)
				observe(true, true)
				observe(false, true)
				samples[len(samples)-1].healthy, samples[len(samples)-2].healthy = false, false
				old := w.holder()
				old.kill()
				for range 4 {
					observe(false, false)
				}
				old.start()
				observe(false, true)
				noPause := func(context.Context, time.Duration) error { return nil }
				for i := 0; i+3*perSecond < len(samples); i += 3 {
					least, most := samples[i], samples[i+perSecond+1]
					a := archive.New(w.objects, archive.Options{Parallelism: 1, Now: w.wall, Sleep: noPause})
					if state, _, err := a.RestoreAt(context.Background(), archive.RestorePoint{Time: least.at}); err != nil {
						if least.healthy || !errors.Is(err, archive.ErrAmbiguous) {
							w.fail("sample %d: %v", i, err)
						}
					} else if state.Revision() < least.revision || state.Revision() > most.revision {
						w.fail("sample %d gives revision %d, and not %d to %d", i, state.Revision(), least.revision, most.revision)
					}
				}
			})
		})
	}
}

// An idle leader notes in the head that all is flushed, and a busy successor must not carry that time on until it is true.
func TestARestoreToATimeLacksNoWriteThoughAnEarlierLeadersClockWasAhead(t *testing.T) {
	tell(t, timedPlan(3, 3), func(w *world) {
		old := w.holder()
		w.idle, old.wallSkew = true, 30*second
		w.until("the head has its time", func() bool { return w.head.Flushed > w.wall().UnixMilli() })
		then := time.UnixMilli(w.head.Flushed).Add(-100 * ms)
		old.kill()
		for _, n := range w.nodes {
			n.weather.slowWrites = second
		}
		w.idle = false
		w.runFor(then.Sub(w.wall()))
		confirmed := w.states[w.shown].Revision()
		w.until("the next head is written", func() bool { return w.head.Written > then.Add(100*ms).UnixMilli() })
		noPause := func(context.Context, time.Duration) error { return nil }
		state, _, err := archive.New(w.objects, archive.Options{Parallelism: 1, Now: w.wall, Sleep: noPause}).RestoreAt(context.Background(), archive.RestorePoint{Time: then})
		if w.expect(err == nil || errors.Is(err, archive.ErrNotRetained), "it restores or refuses"); err == nil && state.Revision() < confirmed {
			w.fail("it restores revision %d, and %d had been confirmed by then", state.Revision(), confirmed)
		}
		w.clearWeather()
		old.wallSkew = 0
		old.start()
	})
}

// The machine's clock is set right, and a minute later the node follows it. No head lands after that.
func TestARestoreToATimeLacksNoWriteThoughTheLeadersClockHasJustBeenSetBack(t *testing.T) {
	tell(t, timedPlan(3, 3), func(w *world) {
		leader := w.holder()
		w.idle, leader.wallSkew = true, 25*second
		w.until("the head has its time", func() bool { return w.head.Flushed > w.wall().UnixMilli() })
		leader.wallDoubt = leader.wallSkew
		w.runFor(60 * second)
		w.afterRenewal()
		leader.cutFromBucket()
		leader.wallSkew, leader.wallDoubt = 0, 0
		w.awaitService(second, leader)
		confirmed, then := w.states[w.shown].Revision(), w.wall().Add(second)
		w.runFor(second)
		noPause := func(context.Context, time.Duration) error { return nil }
		state, _, err := archive.New(w.objects, archive.Options{Parallelism: 1, Now: w.wall, Sleep: noPause}).RestoreAt(context.Background(), archive.RestorePoint{Time: then})
		if w.expect(err == nil || errors.Is(err, archive.ErrNotRetained), "it restores or refuses"); err == nil && state.Revision() < confirmed {
			w.fail("it restores revision %d, and %d had been confirmed by then", state.Revision(), confirmed)
		}
		w.clearWeather()
		w.idle = false
	})
}
