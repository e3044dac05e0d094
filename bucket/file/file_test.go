package file

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/buckettest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(dir string) *store { return must(Open(context.Background(), must(URL(dir)))).(*store) }

func TestContract(t *testing.T) {
	buckettest.Run(t, func(t *testing.T) bucket.Bucket { return open(filepath.Join(t.TempDir(), "odd ?#%")) })
}

func TestBadURLsAreRefused(t *testing.T) {
	for url, want := range map[string]string{
		"file://data/cairn": "three slashes", "file:data": "three slashes", "file://": "three slashes", "file://~/cairn": "three slashes",
		"file:///": "below /", "file:///a/../b": "no ., ..", "file:///a?region=x": "no parameters",
	} {
		if _, err := Open(t.Context(), url); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", url, err, want)
		}
	}
}

func TestWithoutItsParentThereIsNoBucketAndNothingIsMade(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	must(0, os.WriteFile(dir+"/file", nil, 0o600))
	for _, b := range []*store{open(dir + "/missing/bucket"), open(dir + "/file"), open(dir + "/file/bucket")} {
		_, _, get := b.Get(ctx, "x")
		_, put := b.Put(ctx, "x", nil, bucket.Condition{})
		_, list := b.List(ctx, "")
		for _, err := range []error{get, put, list, b.Delete(ctx, "x")} {
			if !errors.Is(err, bucket.ErrNoBucket) {
				t.Errorf("%s: got %v", b.root, err)
			}
		}
	}
	if _, _, err := open(dir+"/new").Get(ctx, "x"); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("got %v", err)
	}
	if made := must(os.ReadDir(dir)); len(made) != 1 {
		t.Errorf("the directory holds %v", made)
	}
}

func TestNoNameLeadsOutOfTheBucket(t *testing.T) {
	for _, name := range []string{"../x", "/x", "a//b", "", ".", draftPrefix + "1"} {
		if _, err := open(t.TempDir()+"/b").Put(t.Context(), name, nil, bucket.Condition{}); err == nil {
			t.Errorf("%q was put", name)
		}
	}
}

func TestVersionsNeverRepeatEvenIfTheClockGoesBack(t *testing.T) {
	b, seen := open(t.TempDir()), map[string]bool{}
	for i := range 60 {
		tag := must(b.Put(t.Context(), "x", []byte("same"), bucket.Condition{}))
		if seen[tag] {
			t.Fatalf("%s came twice", tag)
		}
		switch seen[tag] = true; {
		case i == 30:
			future := time.Now().Add(time.Hour)
			must(0, os.Chtimes(b.path("x"), future, future))
		case i < 30 && i%2 == 0:
			must(0, b.Delete(t.Context(), "x"))
		}
	}
	if date := must(os.Stat(b.path("x"))).ModTime(); time.Until(date) < time.Minute {
		t.Errorf("the last version is dated %v, before an earlier one", date)
	}
}

const rivalVariable = "CAIRN_TEST_RIVAL_IN"

// TestMain lets the test binary be a rival, which adds one to a counter until it is killed, and prints each value that it wins.
func TestMain(m *testing.M) {
	if os.Getenv(rivalVariable) == "" {
		os.Exit(m.Run())
	}
	for b, ctx := open(os.Getenv(rivalVariable)), context.Background(); ; {
		data, tag, err := b.Get(ctx, "a/counter")
		next := strconv.Itoa(must(strconv.Atoi(string(must(data, err)))) + 1)
		if _, err := b.Put(ctx, "a/counter", []byte(next), bucket.Condition{ETag: tag}); !errors.Is(err, bucket.ErrConditionFailed) {
			must(fmt.Println(must(next, err)))
		}
	}
}

func TestProcessesThatRaceAndAreKilledNeverWinOneVersionTwice(t *testing.T) {
	b := open(t.TempDir())
	must(b.Put(t.Context(), "a/counter", []byte("0"), bucket.Condition{}))
	output, input, err := os.Pipe()
	defer must(output, err).Close()
	rivals := make([]*exec.Cmd, 4)
	stop := func(i int) {
		rivals[i].Process.Kill()
		if rivals[i].Wait(); rivals[i].ProcessState.Exited() {
			t.Error("a rival failed")
		}
	}
	start := func(i int) {
		rivals[i] = exec.Command(os.Args[0])
		rivals[i].Env, rivals[i].Stdout, rivals[i].Stderr = append(os.Environ(), rivalVariable+"="+b.root), input, os.Stderr
		must(0, rivals[i].Start())
	}
	for i := range rivals {
		start(i)
		defer stop(i)
	}
	must(0, output.SetReadDeadline(time.Now().Add(2*time.Minute)))
	won, lines := map[string]bool{}, bufio.NewScanner(output)
	for len(won) < 200 {
		if !lines.Scan() || won[lines.Text()] {
			t.Fatalf("%q was won twice, or nothing at all: %v", lines.Text(), lines.Err())
		}
		if won[lines.Text()] = true; len(won)%10 == 0 {
			stop(len(won) / 10 % len(rivals))
			start(len(won) / 10 % len(rivals))
		}
	}
}

// A disk records what each sync has made durable. A power cut leaves only that.
type disk struct {
	entries map[string]map[string]uint64 // of each directory, with their inodes
	data    map[uint64]string
	failIn  int // the sync that fails, counting from 1, as if its process had died just before it
}

func inode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *disk) sync(f *os.File) error {
	if d.failIn--; d.failIn == 0 {
		return errors.New("died")
	}
	if info := must(f.Stat()); !info.IsDir() {
		d.data[inode(info)] = string(must(os.ReadFile(f.Name())))
		return nil
	}
	d.entries[f.Name()] = map[string]uint64{}
	for _, file := range must(os.ReadDir(f.Name())) {
		d.entries[f.Name()][file.Name()] = inode(must(file.Info()))
	}
	return nil
}

// afterPowerCut returns what would be at a path below dir, or "" for nothing.
func (d *disk) afterPowerCut(dir, path string) string {
	name, rest, deeper := strings.Cut(path, "/")
	switch number, there := d.entries[dir][name]; {
	case !there:
		return ""
	case deeper:
		return d.afterPowerCut(dir+"/"+name, rest)
	default:
		return d.data[number]
	}
}

func TestAPowerCutTakesBackNoAnswerWhereverAWriterDied(t *testing.T) {
	const name = "a/b/x"
	ctx := t.Context()
	// Each returns what it has learned that the object holds.
	witnesses := map[string]func(b *store) string{
		"get": func(b *store) string { data, _, _ := b.Get(ctx, name); return string(data) },
		"list": func(b *store) string {
			if list := must(b.List(ctx, "a/")); len(list) > 0 {
				return "333"[:list[0].Bytes]
			}
			return ""
		},
		"put":    func(b *store) string { must(b.Put(ctx, name, []byte("333"), bucket.Condition{})); return "333" },
		"delete": func(b *store) string { must(0, b.Delete(ctx, name)); return "" },
	}
	for witness := range maps.Keys(witnesses) {
		for failIn, died := 1, true; died; failIn++ {
			dir, d := t.TempDir(), &disk{map[string]map[string]uint64{}, map[uint64]string{}, failIn}
			b := open(dir + "/bucket")
			b.syncFile = d.sync
			for _, value := range []string{"3", "33", ""} {
				var err error
				if value == "" {
					err = b.Delete(ctx, name)
				} else {
					_, err = b.Put(ctx, name, []byte(value), bucket.Condition{})
				}
				if died = err != nil; died {
					break
				}
				if left := d.afterPowerCut(dir, "bucket/"+name); left != value {
					t.Fatalf("%q was confirmed, and %q is left", value, left)
				}
			}
			d.failIn = 0
			if seen := witnesses[witness](b); d.afterPowerCut(dir, "bucket/"+name) != seen {
				t.Errorf("after a death at sync %d, a %s showed %q, and %q is left", failIn, witness, seen, d.afterPowerCut(dir, "bucket/"+name))
			}
		}
	}
}

func TestDraftsOfTheDeadAndEmptyDirectoriesGo(t *testing.T) {
	b, old := open(t.TempDir()), time.Now().Add(-2*draftAge)
	draft := b.path(draftPrefix + "1")
	must(0, errors.Join(os.WriteFile(draft, nil, 0o600), os.Chtimes(draft, old, old)))
	must(b.Put(t.Context(), "a/b/c", nil, bucket.Condition{}))
	must(0, b.Delete(t.Context(), "a/b/c"))
	if left := must(os.ReadDir(b.root)); len(left) != 0 {
		t.Errorf("left %v", left)
	}
}

func BenchmarkReplace(b *testing.B) {
	s, data := open(b.TempDir()), make([]byte, 4096)
	for tag := ""; b.Loop(); {
		tag = must(s.Put(b.Context(), "head", data, bucket.Condition{ETag: tag}))
	}
}

func BenchmarkGet(b *testing.B) {
	s := open(b.TempDir())
	must(s.Put(b.Context(), "head", make([]byte, 4096), bucket.Condition{}))
	for b.Loop() {
		data, _, err := s.Get(b.Context(), "head")
		must(data, err)
	}
}
