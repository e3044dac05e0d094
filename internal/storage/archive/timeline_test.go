package archive_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

var namedRevisions = regexp.MustCompile(`between revisions (\d+) and (\d+)`)

// revisionsAt returns the revision that a time gives, twice, or else the two that its refusal names.
func revisionsAt(l *Leader, then time.Time) (least, most int64, refusal error) {
	l.T.Helper()
	state, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Time: then})
	if err == nil {
		return state.Revision(), state.Revision(), nil
	}
	named := namedRevisions.FindStringSubmatch(err.Error())
	if !errors.Is(err, ErrAmbiguous) || named == nil {
		l.T.Fatal(err)
	}
	return Must(strconv.ParseInt(named[1], 10, 64)), Must(strconv.ParseInt(named[2], 10, 64)), err
}

func wantRevisionAt(l *Leader, then time.Time, want int64) {
	l.T.Helper()
	if got, _, refusal := revisionsAt(l, then); refusal != nil || got != want {
		l.T.Errorf("it restored revision %d for %d: %v", got, want, refusal)
	}
}

// wantRefusal expects one that names revisions around the true one, and has those words.
func wantRefusal(l *Leader, then time.Time, truth int64, words string) {
	l.T.Helper()
	if least, most, refusal := revisionsAt(l, then); refusal == nil || truth < least || most < truth || !strings.Contains(refusal.Error(), words) {
		l.T.Errorf("for revision %d it gave %d to %d: %v", truth, least, most, refusal)
	}
}

// mark returns a time just after the last write, and its revision.
func mark(l *Leader) (time.Time, int64) {
	l.Now = l.Now.Add(time.Second)
	return l.Now.Add(-time.Second / 2), l.State().Revision()
}

func TestATimeInTheTermOfAClockThatWasBehindGivesThatTimesStateOrNone(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	l.Skew = -time.Hour
	l.TakeOver()
	l.Run(10, 3)
	then, want := l.Now, l.State().Revision()
	l.Now = l.Now.Add(time.Second)
	l.Run(10, 3)
	l.Skew = 0
	l.TakeOver()
	l.Run(3, 3)
	switch state, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Time: then}); {
	case errors.Is(err, ErrAmbiguous):
	case err != nil:
		t.Fatal(err)
	case state.Revision() != want:
		t.Errorf("it restored revision %d for %d", state.Revision(), want)
	}
}

func TestATimeThatTwoLeadersHaveStampedBelongsToTheOneThatAgreedWithTheStore(t *testing.T) {
	for _, secondLeads := range []int{8, 35} {
		l := NewLeader(t, Small, Policy{})
		l.Run(15, 3)
		then, want := mark(l)
		l.Run(15, 3)
		l.Skew = -20 * time.Second
		l.TakeOver()
		l.Run(secondLeads, 3)
		wantRevisionAt(l, then, want)
	}
}

func TestAStoreWhoseClockIsWrongIsNotBelievedEither(t *testing.T) {
	for _, skew := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		l := NewLeader(t, Small, Policy{})
		l.StoreSkew = skew
		l.TakeOver()
		l.Run(30, 3)
		busy, truth := mark(l)
		l.Run(30, 3)
		l.Now = l.Now.Add(time.Minute)
		quiet, want := mark(l)
		l.Now = l.Now.Add(time.Minute)
		l.Run(30, 3)
		wantRefusal(l, busy, truth, "differed by up to 11s")
		wantRevisionAt(l, quiet, want)
	}
}

// The key leases' clock stands still while the followers are paused, and then makes up for that between two entries.
func TestAClusterClockThatCatchesUpMovesNoWriteInTime(t *testing.T) {
	for _, skew := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		l := NewLeader(t, Small, Policy{})
		l.StoreSkew = skew
		l.TakeOver()
		l.Now, l.Stood = l.Now.Add(time.Minute), 3*time.Second
		l.Put("in the pause", 10)
		l.Now, l.Stood = l.Now.Add(time.Minute), 0
		l.Put("after it", 10)
		l.Flush()
		for _, at := range []time.Time{l.Now.Add(-time.Minute), l.Now} {
			l.Now = l.Now.Add(time.Minute)
			l.Run(2, 3)
			for _, then := range []time.Time{at.Add(-1500 * time.Millisecond), at.Add(time.Second)} {
				truth := l.States[slices.IndexFunc(l.States, func(s *store.State) bool { return s.Stamp().Time().After(then) })-1].Revision()
				if least, most, refusal := revisionsAt(l, then); truth < least || most < truth {
					t.Errorf("with a store that is %v ahead, it gave %d to %d for %d: %v", skew, least, most, truth, refusal)
				}
			}
		}
	}
}

// A single node and its directory have one clock.
func TestATimeIsRefusedOnceTheStoresClockHasBeenSetBackWithTheLeaders(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	l.Skew, l.StoreSkew = -time.Hour, -time.Hour
	l.Run(10, 3)
	then, truth := mark(l)
	l.Run(10, 3)
	l.Skew, l.StoreSkew = 0, 0
	l.Run(3, 3)
	wantRefusal(l, then, truth, "set back by 1h")
}

func TestAWriteThatCommittedOnlyAfterATimeIsLeftOut(t *testing.T) {
	for _, next := range []string{"a write", "a takeover", "a takeover in the stall", "nothing"} {
		l := NewLeader(t, Small, Policy{})
		l.Run(3, 3)
		before := l.State().Revision()
		l.Stalled = true
		l.Put("late", 10)
		l.Flush()
		l.Now = l.Now.Add(5 * time.Second)
		then, _ := mark(l)
		l.Now = l.Now.Add(5 * time.Second)
		if l.Stalled = false; next != "a takeover in the stall" {
			l.Commit()
			l.Latest.LastCommit = l.Committed
			l.PutHead()
		}
		if next == "a write" {
			l.Run(2, 3)
			wantRevisionAt(l, then, before)
			continue
		}
		if next != "nothing" {
			l.TakeOver()
			l.Run(2, 3)
		}
		wantRefusal(l, then, before, fmt.Sprintf("revisions %d and %d, and nothing shows when", before, before+1))
	}
}

func TestHistoryWithoutTimingIsRefusedWithTheRevisionThatItsStampsSuggest(t *testing.T) {
	for _, seconds := range []int{5, 300} {
		l := NewLeader(t, Small, Policy{})
		l.Untimed, l.Committed = true, head.Commit{}
		l.Run(seconds, 2)
		old, truth := mark(l)
		l.Run(seconds, 2)
		words := fmt.Sprintf("(etcd records no times). The leaders' stamps suggest revision %d.", truth)
		wantRefusal(l, old, truth, words)

		l.Untimed = false
		l.TakeOver()
		upgraded, want := mark(l)
		l.Run(3, 3)
		wantRefusal(l, old, truth, words)
		wantRevisionAt(l, upgraded, want)
	}
}

// One of the two clocks may be wrong at any time, leaders stall and die, and the cluster's clock stands still.
func TestEveryTimeGivesItsStateOrNamesRevisionsAroundIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const step = 300 * time.Millisecond
	for seed := range uint64(40) {
		l, random, healthy := NewLeader(t, Small, Policy{}), rand.New(rand.NewPCG(seed, 0)), seed%4 == 0
		committed := []int64{1} // at each step
		for range 100 {
			l.Now = l.Now.Add(step)
			switch wrong := []time.Duration{-time.Hour, -8 * time.Second, 0, 0, 8 * time.Second, time.Hour}[random.IntN(6)]; {
			case healthy || random.IntN(8) > 0:
			case random.IntN(2) == 0:
				l.Stalled = !l.Stalled
			case random.IntN(3) == 0:
				l.Skew, l.StoreSkew = 0, wrong
				l.TakeOver()
			default:
				l.Skew, l.StoreSkew, l.Stood = wrong, 0, l.Stood+step
				l.TakeOver()
			}
			revision := committed[len(committed)-1]
			if !l.Stalled {
				if l.Committed.At != l.State().Position() {
					l.Commit()
				}
				revision = l.State().Revision()
			}
			stalled := l.Stalled
			l.Stalled = true // so each write takes a step to commit
			for range random.IntN(3) {
				l.Write()
			}
			l.Stalled, committed = stalled, append(committed, revision)
			if random.IntN(3) == 0 {
				l.Flush()
			}
		}
		l.Skew, l.StoreSkew, l.Stalled = 0, 0, false
		l.TakeOver()
		l.Run(3, 3)
		for i := 1; i+4 < len(committed); i += 3 {
			then := Birth.Add(time.Duration(i)*step + step/2)
			least, most, refusal := revisionsAt(l, then)
			if most < committed[i] || least > committed[i+3] || healthy && refusal != nil {
				t.Fatalf("seed %d, step %d: it gave %d to %d for %d to %d: %v", seed, i, least, most, committed[i], committed[i+3], refusal)
			}
		}
	}
}
