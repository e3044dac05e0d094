package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// logOf returns a log with an entry of each of the epochs.
func logOf(epochs ...entry.Epoch) (log []*entry.Entry) {
	at := entry.Origin
	for _, epoch := range epochs {
		log = append(log, entry.Next(at, epoch, entry.Stamp{Wall: 1}, entry.Body{}))
		at = log[len(log)-1].Position
	}
	return log
}

var places = []string{"saved", "uploaded"}

// A placed log is saved by a node, or uploaded as a chunk.
type placed struct {
	where string
	log   []*entry.Entry
}

func end(log []*entry.Entry) entry.Position { return log[len(log)-1].Position }

// planFor returns the plan for a sound head of that epoch, and the logs.
func planFor(t *testing.T, epoch entry.Epoch, logs ...placed) *Plan {
	ctx, a := t.Context(), archive.New(memory.New(time.Now), archive.Options{})
	p := &Plan{archive: a, cluster: 7}
	p.head.Cluster, p.head.Counter, p.head.Epoch, p.head.Tip = 7, 1, epoch, entry.Origin
	p.roll = roll{head: &p.head.Head, sound: true}
	var err error
	for i, l := range logs {
		if l.where == "saved" {
			err = errors.Join(err, a.SaveLog(ctx, head.SavedLog{Node: fmt.Sprint("n", i), Seen: p.head.Mark(), Base: entry.Origin, Last: end(l.log)}, l.log))
			continue
		}
		state, records := store.Empty(), make([]entry.Record, len(l.log))
		for i, e := range l.log {
			state, records[i] = state.Apply(e)
		}
		_, putErr := a.PutChunk(ctx, 7, end(l.log).Epoch, entry.Origin, records)
		err = errors.Join(err, putErr)
	}
	if err := errors.Join(err, p.roll.read(ctx, a, 7), p.findHistory(ctx, Options{})); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestARecoveryDoesNotPreferASecondWinnersOpeningEntryToWrites(t *testing.T) {
	for name, c := range map[string]struct {
		epoch            entry.Epoch // the head's
		one, other, want []*entry.Entry
	}{
		"an epoch that the head does not know": {1, logOf(1, 1, 2), logOf(1, 1, 1, 1), logOf(1, 1, 1, 1)},
		"two such epochs":                      {1, logOf(1, 2, 3), logOf(1, 1), logOf(1, 1)},
		"two such winners":                     {1, logOf(1, 1, 1, 3), logOf(1, 2), logOf(1, 1, 1)},
		"a rival with a longer tail":           {2, logOf(1, 1, 1, 1, 2), logOf(1, 2, 2), logOf(1, 2, 2)},
		"a rival, and neither has gone on":     {2, logOf(1, 1, 1, 2), logOf(1, 2), logOf(1, 1, 1, 2)},
		"an ordinary takeover":                 {2, logOf(1, 2), logOf(1, 1, 1), logOf(1, 2)},
		"a rollback that nobody noticed":       {1, logOf(1, 2, 2), logOf(1, 1, 1, 1), logOf(1, 2, 2)},
	} {
		for _, here := range places {
			for _, there := range places {
				p := planFor(t, c.epoch, placed{here, c.one}, placed{there, c.other})
				if p.kept.Last() != end(c.want) || p.epoch != end(c.one).Epoch {
					t.Errorf("%s, %s and %s: it keeps %v, not %v, and would outrank epoch %d", name, here, there, p.kept.Last(), end(c.want), p.epoch)
				}
			}
		}
	}
}

func TestARecoveryRefusesToDropEntriesForAnOpeningEntryAlone(t *testing.T) {
	for name, c := range map[string]struct {
		one, other []*entry.Entry
		want       error
	}{
		"it drops one":                  {logOf(1, 2), logOf(1, 1), ErrOutranked},
		"it drops all":                  {logOf(2), logOf(1, 1, 1), ErrOutranked},
		"it has all of the other":       {logOf(1, 1, 2), logOf(1, 1), nil},
		"the other lags":                {logOf(1, 1, 1, 2), logOf(1, 1), nil},
		"the other is the same":         {logOf(1, 1, 2), logOf(1, 1, 2), nil},
		"the other only opens too":      {logOf(1, 1, 1, 2), logOf(1, 1, 2), nil},
		"its own epoch has gone on":     {logOf(1, 2, 2), logOf(1, 1, 1, 1), nil},
		"the other opens a later one":   {logOf(1, 1, 2), logOf(1, 1, 3), nil},
		"it drops one behind a rival's": {logOf(1, 2), logOf(1, 1, 3), ErrOutranked},
		"an epoch between has gone on":  {logOf(1, 2, 2, 3), logOf(1, 1, 1, 1, 1), nil},
		"an epoch between only opens":   {logOf(1, 2, 3), logOf(1, 1, 1, 1), ErrOutranked},
		"it drops an epoch between":     {logOf(1, 1, 1, 1, 3), logOf(1, 2, 2), ErrOutranked},
	} {
		for _, here := range places {
			for _, there := range places {
				p := planFor(t, end(c.one).Epoch, placed{here, c.one}, placed{there, c.other})
				if err := p.checkNoBetterWay(); !errors.Is(err, c.want) {
					t.Errorf("%s, %s and %s: %v", name, here, there, err)
				}
			}
		}
	}
}

func TestAPlanNamesEachLogThatItDrops(t *testing.T) {
	for _, where := range places {
		for other, dropped := range map[*[]*entry.Entry]bool{new(logOf(1, 1, 1, 1)): true, new(logOf(1, 2)): false, new(logOf(1)): false} {
			p := planFor(t, 2, placed{"saved", logOf(1, 2, 2)}, placed{where, *other})
			if strings.Contains(p.String(), "Another branch") != dropped {
				t.Errorf("beside a log that is %s, and ends at %v, the plan is:\n%s", where, end(*other), p)
			}
		}
	}
}

func TestAPlanNamesABranchOnce(t *testing.T) {
	for _, where := range places {
		p := planFor(t, 2, placed{"saved", logOf(1, 2, 2)}, placed{"saved", logOf(1, 1, 1, 1)}, placed{where, logOf(1, 1, 1)})
		if strings.Count(p.String(), "Another branch") != 1 {
			t.Errorf("the plan is:\n%s", p)
		}
	}
}
