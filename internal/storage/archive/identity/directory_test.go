package identity_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/file"
	"github.com/cairn-kv/cairn/internal/base/birth"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

func openDirectory(dir string) *archive.Archive {
	return archive.New(Must(file.Open(context.Background(), "file://"+dir)), archive.Options{URL: "file://" + dir, Open: file.Open})
}

// newDirectory returns one that has a stopped cluster in "old".
func newDirectory(t *testing.T) string {
	dir := t.TempDir()
	Must(bootstrap.Init(t.Context(), openDirectory(dir+"/old"), head.Head{Cluster: homeCluster, Counter: 1, Lease: time.Second, Released: true, Replicas: 1, Quorum: 1}))
	return dir
}

// copyDirectory keeps the times.
func copyDirectory(from, to string) {
	Must(0, os.CopyFS(to, os.DirFS(from)))
	Must(0, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, _ error) error {
		return os.Chtimes(filepath.Join(to, name), time.Time{}, Must(entry.Info()).ModTime())
	}))
}

func TestACopyOfADirectoryIsNotAdoptedOnceItsClosedOriginalHasBeenDeleted(t *testing.T) {
	dir := newDirectory(t)
	copyDirectory(dir+"/old", dir+"/new")
	copyDirectory(dir+"/old", dir+"/copy")
	Must(adopt(openDirectory(dir+"/new"), AdoptOptions{}))
	Must(0, os.RemoveAll(dir+"/old"))
	copyDirectory(dir+"/copy", dir+"/later") // which may get the original's inodes
	for _, name := range []string{"/copy", "/later"} {
		if _, err := adopt(openDirectory(dir+name), AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
			t.Errorf("%s: %v", name, err)
		}
	}
	Must(adopt(openDirectory(dir+"/copy"), AdoptOptions{AssumeNoOriginal: true}))
}

func TestADirectoryThatWasRenamedIsAdoptedWithoutAnOriginal(t *testing.T) {
	dir := newDirectory(t)
	for _, move := range [][2]string{{"/old", "/new"}, {"/new", "/newer"}} {
		Must(0, os.Rename(dir+move[0], dir+move[1]))
		if done, err := adopt(openDirectory(dir+move[1]), AdoptOptions{}); !done.Adopted {
			t.Fatal(err)
		}
	}
}

// A rename stands in for the mount: either way the node's path leads nowhere.
func TestAContainersVolumeCanBeReadFromItsHost(t *testing.T) {
	dir := newDirectory(t)
	copyDirectory(dir+"/old", dir+"/copy")
	Must(0, os.Rename(dir+"/old", dir+"/host"))
	if err := Vouch(t.Context(), openDirectory(dir+"/host"), homeCluster); err != nil {
		t.Error("the host is refused:", err)
	}
	if err := Vouch(t.Context(), openDirectory(dir+"/copy"), homeCluster); !errors.Is(err, ErrCopy) {
		t.Error("a copy is taken:", err)
	}
	if _, err := Read(t.Context(), openDirectory(dir+"/host"), homeCluster); !errors.Is(err, ErrCopy) {
		t.Error("a node may run at the host's path:", err)
	}
}

func TestALeaderCompletesTheIdentityOfAnEarlierRelease(t *testing.T) {
	dir, ctx := newDirectory(t), t.Context()
	a := openDirectory(dir + "/old")
	earlier := Must(head.DecodeIdentity(Must(os.ReadFile(dir + "/old/" + objname.Identity(homeCluster)))))
	earlier.File, earlier.Created, earlier.HasLedger = "", 0, false
	Must(a.Bucket().Put(ctx, objname.Identity(homeCluster), earlier.Encode(), bucket.Condition{}))
	Must(0, a.Bucket().Delete(ctx, objname.Ledger))
	Must(0, errors.Join(revisions.Verify(ctx, a, homeCluster), Complete(ctx, a, homeCluster, earlier.ID), revisions.Verify(ctx, a, homeCluster)))

	Must(0, errors.Join(a.Bucket().Delete(ctx, objname.Ledger), Mend(ctx, a, homeCluster, earlier.ID)))
	if err := revisions.Verify(ctx, a, homeCluster); !archive.IsDamage(err) {
		t.Error("a deleted ledger passes:", err)
	}
	Must(0, os.Rename(dir+"/old", dir+"/new"))
	Must(adopt(openDirectory(dir+"/new"), AdoptOptions{}))
}

func TestACopyOfADirectoryIsToldThoughItHasTheSamePathAndTimes(t *testing.T) {
	dir, ctx := newDirectory(t), t.Context()
	f := Must(os.Open(dir + "/old/head"))
	defer f.Close()
	if birth.Nanos(f) == 0 || runtime.GOOS != "linux" {
		t.Skip("this file system does not keep a time of creation that no copy has")
	}
	time.Sleep(20 * time.Millisecond) // files are dated by the kernel's ticks
	for _, anchor := range Must(filepath.Glob(dir + "/old/identity/*/anchor*")) {
		Must(0, os.Chown(anchor, os.Getuid(), os.Getgid())) // as Kubernetes does at each mount
	}
	Must(Read(ctx, openDirectory(dir+"/old"), homeCluster))

	Must(0, os.Rename(dir+"/old", dir+"/elsewhere"))
	copyDirectory(dir+"/elsewhere", dir+"/old")
	a := openDirectory(dir + "/old")
	if _, err := Read(ctx, a, homeCluster); !errors.Is(err, ErrCopy) {
		t.Fatal("a node may run on the copy:", err)
	}
	if _, err := adopt(a, AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
		t.Error("it is adopted unasked:", err)
	}
	Must(adopt(a, AdoptOptions{AssumeNoOriginal: true}))
	Must(Read(ctx, a, homeCluster))
}
