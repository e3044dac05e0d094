package recovery

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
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

// leave puts a log where a recovery finds it.
func (p *votersPlan) leave(ctx context.Context, where, name string, log []*entry.Entry) (err error) {
	switch last := p.end(log); where {
	case "saved":
		return p.archive.SaveLog(ctx, head.SavedLog{Node: name, Seen: p.head.Mark(), Base: entry.Origin, Last: last}, log)
	case "running":
		p.answers = append(p.answers, answer{name, protocol.SealReply{HoldsTip: true, Last: last}})
	case "uploaded":
		state, records := store.Empty(), make([]entry.Record, len(log))
		for i, e := range log {
			state, records[i] = state.Apply(e)
		}
		_, err = p.archive.PutChunk(ctx, p.head.Cluster, last.Epoch, entry.Origin, records)
	}
	return err
}

func TestARecoveryDoesNotPreferASecondWinnersOpeningEntryToWrites(t *testing.T) {
	places := []string{"saved", "running", "uploaded"}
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
				p := &votersPlan{archive: archive.New(memory.New(time.Now), archive.Options{})}
				p.head.Cluster, p.head.Counter, p.head.Epoch, p.head.Tip = 7, 1, c.epoch, entry.Origin
				logs := map[string][]*entry.Entry{"one": c.one, "other": c.other}
				errs := []error{p.leave(t.Context(), here, "one", c.one), p.leave(t.Context(), there, "other", c.other),
					p.chooseTail(t.Context(), func(_ context.Context, name string, _, _ entry.Position) ([]*entry.Entry, error) {
						return logs[name], nil
					})}
				if slices.ContainsFunc(errs, func(err error) bool { return err != nil }) || p.last() != p.end(c.want) || p.epoch != p.end(c.one).Epoch {
					t.Errorf("%s, %s and %s: it keeps %v, not %v, and would outrank epoch %d; %v", name, here, there, p.last(), p.end(c.want), p.epoch, errs)
				}
			}
		}
	}
}

func TestARecoveryRefusesToDropEntriesForAnOpeningEntryAlone(t *testing.T) {
	places := []string{"saved", "running", "uploaded"}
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
				p := &votersPlan{archive: archive.New(memory.New(time.Now), archive.Options{})}
				p.head.Cluster, p.head.Counter, p.head.Epoch, p.head.Tip = 7, 1, c.one[len(c.one)-1].Epoch, entry.Origin
				logs := map[string][]*entry.Entry{"one": c.one, "other": c.other}
				fetch := func(_ context.Context, name string, _, _ entry.Position) ([]*entry.Entry, error) {
					return logs[name], nil
				}
				if err := errors.Join(p.leave(t.Context(), here, "one", c.one), p.leave(t.Context(), there, "other", c.other), p.chooseTail(t.Context(), fetch)); err != nil {
					t.Fatal(err)
				}
				if err := p.checkNothingDropped(t.Context(), fetch); !errors.Is(err, c.want) {
					t.Errorf("%s, %s and %s: %v", name, here, there, err)
				}
			}
		}
	}
}

func TestAPlanNamesEachLogThatItDrops(t *testing.T) {
	for _, where := range []string{"saved", "running", "uploaded"} {
		for other, dropped := range map[*[]*entry.Entry]bool{new(logOf(1, 1, 1, 1)): true, new(logOf(1, 2)): false, new(logOf(1)): false} {
			p := &votersPlan{archive: archive.New(memory.New(time.Now), archive.Options{})}
			p.head.Cluster, p.head.Counter, p.head.Epoch, p.head.Tip = 7, 1, 2, entry.Origin
			logs := map[string][]*entry.Entry{"one": logOf(1, 2, 2), "other": *other}
			fetch := func(_ context.Context, name string, _, _ entry.Position) ([]*entry.Entry, error) {
				return logs[name], nil
			}
			if err := errors.Join(p.leave(t.Context(), "running", "one", logs["one"]), p.leave(t.Context(), where, "other", *other),
				p.chooseTail(t.Context(), fetch), p.checkNothingDropped(t.Context(), fetch)); err != nil {
				t.Fatal(err)
			}
			if strings.Contains(p.String(), "Another branch") != dropped {
				t.Errorf("beside a log that is %s, and ends at %v, the plan is:\n%s", where, p.end(*other), p)
			}
		}
	}
}

func TestAPlanNamesABranchOnceOrSaysThatItCouldNotReadIt(t *testing.T) {
	for want, failure := range map[string]error{"Another branch": nil, "could be read": errors.New("it has paused")} {
		p := &votersPlan{archive: archive.New(memory.New(time.Now), archive.Options{})}
		p.head.Cluster, p.head.Counter, p.head.Epoch, p.head.Tip = 7, 1, 2, entry.Origin
		logs := map[string][]*entry.Entry{"one": logOf(1, 2, 2), "other": logOf(1, 1, 1, 1), "behind it": logOf(1, 1, 1)}
		fetch := func(_ context.Context, name string, _, _ entry.Position) ([]*entry.Entry, error) {
			if name != "one" && failure != nil {
				return nil, failure
			}
			return logs[name], nil
		}
		for name, log := range logs {
			_ = p.leave(t.Context(), "running", name, log) // which cannot fail
		}
		if err := errors.Join(p.chooseTail(t.Context(), fetch), p.checkNothingDropped(t.Context(), fetch)); !errors.Is(err, failure) {
			t.Errorf("got %v", err)
		}
		if strings.Count(p.String(), want) != 1 {
			t.Errorf("the plan is:\n%s", p)
		}
	}
}
