package store

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A node that restores drops its run, and restores again, when Bytes passes a limit.
func TestARunOfFewKeysDoesNotGrowWithTheirChanges(t *testing.T) {
	const entries, keys = 1000, 100
	run, want := NewRun(entry.Origin), Empty()
	for version := range int64(entries) {
		changes := make([]entry.KeyValue, keys)
		for i := range changes {
			changes[i] = entry.KeyValue{Key: []byte{byte(i)}, Value: entry.ValueOf(make([]byte, 200)), CreateRevision: 2, Version: version + 1}
		}
		e := entry.Next(run.Last(), 1, entry.Stamp{}, entry.Body{Changes: changes})
		run.Add(e)
		want, _ = want.Apply(e)
	}
	if most := int64(1 << 20); run.Bytes() > most {
		t.Errorf("%d entries that change %d keys of 200 bytes take %d bytes", entries, keys, run.Bytes())
	}
	got := Empty().ApplyRun(run)
	if kv := got.Get([]byte{7}); got.Position() != want.Position() || got.Keys() != keys || got.Bytes() != want.Bytes() || kv.Version != entries {
		t.Errorf("the run leads to %d keys at %v, among them %+v", got.Keys(), got.Position(), kv)
	}
}
