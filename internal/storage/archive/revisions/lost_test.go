package revisions_test

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// forgetful returns a cluster that is known to have had a ledger, and a way to lose that.
func forgetful(t *testing.T, f *family) (*relative, func()) {
	r := f.found(1)
	h := head.Head{Cluster: 7, Counter: 1, Epoch: 1, Replicas: 1, Quorum: 1, Lease: 1e9, Manifest: head.Manifest{Tip: entry.Origin}}
	Must(r.PutHead(t.Context(), h, ""))
	Must(identity.Ensure(t.Context(), r.Archive, h.Cluster))
	return r, func() { Must(0, r.Bucket().Delete(t.Context(), objname.Ledger)) }
}

func TestARestoreAfterTheLossOfTheLedgerStartsBeyondTheEarlierOnes(t *testing.T) {
	for range 20 {
		source, lose := forgetful(t, newTestFamily(t))
		source.restore()
		before := source.restore().used.Start
		if lose(); source.restore().used.Start < before+1e10 {
			t.Fatal("it may meet an earlier one")
		}
	}
}

func TestARestoreAfterASecondLossOfTheLedgerStartsBeyondTheEarlierOnes(t *testing.T) {
	known.Bug(t, "K122", "may meet")
	source, lose := forgetful(t, newTestFamily(t))
	var before int64
	for range 20 {
		lose()
		start := source.restore().used.Start
		if start < before {
			t.Fatal("it may meet an earlier one")
		}
		before = start
	}
}
