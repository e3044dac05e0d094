package recovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/archive"
	"github.com/cairn-kv/cairn/internal/bucket/memory"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/protocol"
	"github.com/cairn-kv/cairn/internal/store"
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
		p.answers = append(p.answers, answer{name, protocol.Report{HoldsTip: true, Last: last}})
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
