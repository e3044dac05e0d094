package file

import (
	"os"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
)

func TestWhatRootPutsBelongsToTheBucketsOwner(t *testing.T) {
	const owner = 4321
	b := open(t.TempDir())
	if err := os.Chown(b.root, owner, owner); err != nil {
		t.Skip("it takes root: ", err)
	}
	must(b.Put(t.Context(), "a/b/x", nil, bucket.Condition{}))
	for _, name := range []string{"a", "a/b", "a/b/x"} {
		if got := must(os.Stat(b.path(name))).Sys().(*syscall.Stat_t); got.Uid != owner || got.Gid != owner {
			t.Errorf("%s belongs to %d:%d", name, got.Uid, got.Gid)
		}
	}
}
