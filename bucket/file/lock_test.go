package file

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/test/known"
)

// stopAWriter leaves two objects in dir, and the lock with a process that has been stopped during a put.
func stopAWriter(t *testing.T, dir string) {
	b := open(dir)
	must(b.Put(t.Context(), "a/x", nil, bucket.Condition{}))
	must(b.Put(t.Context(), "y", nil, bucket.Condition{}))
	t.Cleanup(must(b.lock(t.Context(), syscall.LOCK_EX)))
}

// What does not take the lock cannot be stopped while it holds it.
func TestAProcessThatOnlyReadsNeverTakesTheLock(t *testing.T) {
	dir := t.TempDir()
	stopAWriter(t, dir)
	if list := must(open(dir).List(t.Context(), "")); len(list) != 2 || list[0].Name != "a/x" || list[1].Name != "y" {
		t.Errorf("it lists %v", list)
	}
}

func TestAWriterThatIsStoppedHoldsUpNoOther(t *testing.T) {
	known.Bug(t, "ledger-1", "lock .*: resource temporarily unavailable")
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		stopAWriter(t, dir)
		if _, err := open(dir).Put(t.Context(), "y", nil, bucket.Condition{}); err != nil {
			t.Error(err)
		}
	})
}
