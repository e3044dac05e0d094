package file

import (
	"errors"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/test/known"
)

// Renames stand in for umount and mount.
func TestNoPutIsConfirmedUnderTheMountPointWhileTheDiskIsAway(t *testing.T) {
	known.Bug(t, "keeps-1", "the put was confirmed, but the disk lacks it")
	dir, ctx := t.TempDir(), t.Context()
	mount, away, hidden := dir+"/mnt", dir+"/away", dir+"/hidden"
	must(0, os.Mkdir(mount, 0o700))
	b := open(mount + "/bucket")
	must(b.Put(ctx, "head", nil, bucket.Condition{}))

	must(0, errors.Join(os.Rename(mount, away), os.Mkdir(mount, 0o700)))
	_, refusal := b.Put(ctx, "chunks/1", nil, bucket.Condition{})
	must(0, errors.Join(os.Rename(mount, hidden), os.Rename(away, mount)))

	if _, _, err := b.Get(ctx, "chunks/1"); refusal == nil && err != nil {
		t.Errorf("the put was confirmed, but the disk lacks it: %v", err)
	}
	must(b.Put(ctx, "chunks/1", nil, bucket.Condition{}))
}
