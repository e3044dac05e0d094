package protocol

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A diskSpy is a headSpy that notes the writes to its log.
type diskSpy struct {
	headSpy
	dropped []Dropped
}

func (s *diskSpy) WriteLog(w LogWrite, done func(error)) {
	s.dropped = append(s.dropped, w.Dropped...)
	done(nil)
}

// The node has restarted, so it does not know which of its entries were confirmed.
func TestNoUnflushedEntryLeavesTheDiskForAnotherHistoryUnseen(t *testing.T) {
	const length = 4
	_, flushed := entriesAfter(entry.Origin, 1, 5)
	ours, last := entriesAfter(flushed, 1, length)
	for shared := range length + 1 {
		for _, restores := range []bool{false, true} {
			cfg, spy := DefaultConfig(), &diskSpy{}
			cfg.Self = head.Member{Name: "self", Incarnation: 1}
			known := head.Version{Head: cfg.Bootstrap(1, 0)}
			known.Counter, known.Epoch, known.Holder, known.Tip = 5, 1, head.Member{Name: "own", Incarnation: 2}, flushed
			m := New(cfg, spy, spy, slog.New(slog.DiscardHandler), Start{Head: known, Base: flushed, Entries: ours}, Now{Instant: 9 * time.Hour})

			fork := m.log.position(flushed.Index + entry.Index(shared))
			entries, tip := entriesAfter(fork, 2, 2*length)
			theirs := known
			theirs.Counter, theirs.Epoch, theirs.Holder, theirs.Tip = 9, 2, head.Member{Name: "other", Incarnation: 3}, tip
			if m.learnHead(theirs); restores {
				m.restartLog(tip)
			} else {
				m.Receive(theirs.Holder, &Append{Epoch: 2, After: fork, Entries: entries})
			}
			m.writeLog()
			m.writeLog()

			if fork == last && !restores {
				if len(spy.dropped) > 0 {
					t.Errorf("it has handed over %v, though its log goes on", spy.dropped)
				}
			} else if d := spy.dropped; len(d) != 1 || d[0].Seen != known.Mark() || d[0].Base != flushed || !slices.Equal(d[0].Entries, ours) {
				t.Errorf("with %d entries in common, restoring: %t, it has handed over %v", shared, restores, d)
			}
		}
	}
}
