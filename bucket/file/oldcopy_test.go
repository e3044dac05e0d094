package file

import (
	"errors"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/test/known"
)

func TestNoPutIsConfirmedInAnOldCopyUnderTheMountPoint(t *testing.T) {
	known.Bug(t, "keeps-1", "the disk lacks a confirmed chunk")
	dir, ctx := t.TempDir(), t.Context()
	mount, away, hidden := dir+"/mnt", dir+"/away", dir+"/hidden"
	must(0, os.Mkdir(mount, 0o700))
	b := open(mount + "/bucket")
	must(b.Put(ctx, "head", []byte("old"), bucket.Condition{}))
	must(0, os.CopyFS(hidden, os.DirFS(mount)))
	must(b.Put(ctx, "head", []byte("new"), bucket.Condition{}))

	must(0, errors.Join(os.Rename(mount, away), os.Rename(hidden, mount)))
	_, refusal := b.Put(bucket.WithLandmark(ctx, "head"), "chunks/1", nil, bucket.Condition{})
	must(0, errors.Join(os.Rename(mount, hidden), os.Rename(away, mount)))

	if _, _, err := b.Get(ctx, "chunks/1"); refusal == nil && err != nil {
		t.Error("the disk lacks a confirmed chunk:", err)
	}
}
