package file

import (
	"errors"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
)

// Renames stand in for umount and mount.
func TestNoPutIsConfirmedUnderTheMountPointWhileTheDiskIsAway(t *testing.T) {
	for _, below := range []string{"/bucket", ""} {
		dir, ctx := t.TempDir(), t.Context()
		mount, away, hidden := dir+"/mnt", dir+"/away", dir+"/hidden"
		must(0, os.Mkdir(mount, 0o700))
		b := open(mount + below)
		must(b.Put(ctx, "head", nil, bucket.Condition{}))

		must(0, errors.Join(os.Rename(mount, away), os.Mkdir(mount, 0o700)))
		_, refusal := b.Put(bucket.WithLandmark(ctx, "head"), "chunks/1", nil, bucket.Condition{})
		must(0, errors.Join(os.Rename(mount, hidden), os.Rename(away, mount)))

		if left := must(os.ReadDir(hidden)); !errors.Is(refusal, bucket.ErrNoBucket) || len(left) > 0 {
			t.Errorf("a put in mnt%s gave %v, and left %v under the mount point", below, refusal, left)
		}
		must(b.Put(bucket.WithLandmark(ctx, "head"), "chunks/1", nil, bucket.Condition{}))
	}
}
