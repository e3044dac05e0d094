package file

import (
	"errors"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
)

func TestNoPutIsConfirmedInAnOldCopyUnderTheMountPoint(t *testing.T) {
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

func TestPutsGoOnInADiskThatComesBackAsAnotherDeviceAndAfterAnothersHead(t *testing.T) {
	dir, ctx := t.TempDir(), bucket.WithLandmark(t.Context(), "head")
	b := open(dir + "/bucket")
	must(b.Put(t.Context(), "head", []byte("ours"), bucket.Condition{}))
	must(0, errors.Join(os.Rename(dir+"/bucket", dir+"/away"), os.CopyFS(dir+"/bucket", os.DirFS(dir+"/away"))))
	put := must(os.Stat(dir + "/away/head")).ModTime()
	must(0, os.Chtimes(dir+"/bucket/head", put, put))
	must(b.Put(ctx, "chunks/1", nil, bucket.Condition{}))

	must(b.Put(t.Context(), "head", []byte("ours again"), bucket.Condition{}))
	must(open(dir+"/bucket").Put(t.Context(), "head", []byte("theirs"), bucket.Condition{}))
	must(b.Put(ctx, "chunks/2", nil, bucket.Condition{}))
}
