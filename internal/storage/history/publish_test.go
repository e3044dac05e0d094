package history_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

func TestABatchShowsNoStateBeforeItsRecordsAndWakesTheFollower(t *testing.T) {
	h := history.New(archive.New(memory.New(time.Now), archive.Options{}), history.Options{})
	state, random := store.Empty(), rand.New(rand.NewPCG(1, 1))
	h.Reset(state)

	var ended atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer ended.Store(true)
	reader.Go(func() {
		for !ended.Load() {
			shown := h.Current().Revision()
			if records, inMemory := h.Recent(shown); inMemory && (len(records) == 0 || records[len(records)-1].Revision > h.Current().Revision()) {
				t.Errorf("the state at %d and the %d records from there do not agree", shown, len(records))
				return
			}
		}
	})

	first := state.Revision() + 1 // since the last jump
	for range 200 {
		before := state.Revision()
		h.PublishAll(func(yield func(*store.State, []entry.Record) bool) {
			for range random.IntN(1 << random.IntN(10)) {
				var body entry.Body
				switch n := random.IntN(300); {
				case n == 0:
					body.JumpTo = state.Revision() + 1000
					first = body.JumpTo + 1
				case n > 100:
					body.Changes = []entry.KeyValue{{Key: []byte("k"), CreateRevision: 2, Version: 2}}
				}
				var record entry.Record
				state, record = state.Apply(entry.Next(state.Position(), 1, entry.Stamp{}, body))
				yield(state, []entry.Record{record})
			}
		})
		if h.Current() != state {
			t.Fatalf("%v is shown, and not %v", h.Current().Position(), state.Position())
		}
		for revision := max(first, before+1); revision <= state.Revision(); revision++ {
			if records, _ := h.Recent(revision); len(records) == 0 || records[0].Revision != revision {
				t.Fatalf("revision %d is missing", revision)
			}
		}
		if woken := len(h.Advanced()) > 0; woken != (state.Revision() != before) {
			t.Fatalf("from revision %d to %d, woken: %t", before, state.Revision(), woken)
		} else if woken {
			<-h.Advanced()
		}
	}
}
