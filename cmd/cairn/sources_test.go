package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// An estate is one cluster's history, and the buckets that it has left, each in a folder.
type estate struct {
	*testing.T
	dir     string
	keys    map[string]string
	states  map[int64]map[string]string // by revision
	last    int64
	scratch int
}

func (e *estate) must(err error) {
	e.Helper()
	if err != nil {
		e.Fatal(err)
	}
}

func (e *estate) path(name string) string { return filepath.Join(e.dir, name) }
func (e *estate) url(name string) string  { return "file://" + e.path(name) }

// cairn runs a command in this process, answers no to any question, and returns what it printed.
func (e *estate) cairn(source string, args ...string) (string, error) {
	var out bytes.Buffer
	root := rootCommand()
	root.SetArgs(append(args, "--bucket", e.url(source)))
	root.SetIn(strings.NewReader("no\n"))
	root.SetOut(&out)
	root.SetErr(new(bytes.Buffer))
	err := root.ExecuteContext(e.Context())
	return out.String(), err
}

func (e *estate) succeed(source string, args ...string) {
	e.Helper()
	_, err := e.cairn(source, args...)
	e.must(err)
}

func (e *estate) start(home, name string) *embed.Node {
	n, err := embed.Start(e.Context(), embed.Config{DataDir: e.TempDir(), Bucket: e.url(home), Name: name, Replicas: 1})
	e.must(err)
	e.must(n.WaitReady(e.Context()))
	return n
}

// live has a node write two keys, of which one is too large to stay inside the head, and stop. It returns a time just after.
func (e *estate) live(home, name string) time.Time {
	n := e.start(home, name)
	c, err := n.Client()
	e.must(err)
	for _, size := range []int{200_000, 1} {
		value := make([]byte, size)
		rand.Read(value)
		key := fmt.Sprint("/", len(e.keys))
		put, err := c.Put(e.Context(), key, string(value))
		e.must(err)
		e.keys[key], e.last = string(value), put.Header.Revision
		e.states[e.last] = maps.Clone(e.keys)
	}
	e.must(c.Close())
	e.must(n.Close())
	return time.Now()
}

func (e *estate) objects(name string) (objects []string) {
	e.must(fs.WalkDir(os.DirFS(e.path(name)), ".", func(object string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && !strings.HasPrefix(object, ".") {
			objects = append(objects, object)
		}
		return err
	}))
	return objects
}

func (e *estate) copy(from, to string) { e.must(os.CopyFS(e.path(to), os.DirFS(e.path(from)))) }

// without runs check while an object is missing or, unless data is nil, has those bytes.
func (e *estate) without(object string, data []byte, check func()) {
	aside := filepath.Join(e.TempDir(), "aside")
	e.must(os.Rename(e.path(object), aside))
	if data != nil {
		e.must(os.WriteFile(e.path(object), data, 0o600))
	}
	check()
	e.must(os.Rename(aside, e.path(object)))
}

func (e *estate) fresh() string {
	e.scratch++
	name := fmt.Sprint("made/", e.scratch)
	e.must(os.MkdirAll(e.path(name), 0o700))
	return name
}

// restores reports whether the command succeeds. If so, its cluster must have the keys of that revision.
func (e *estate) restores(source string, revision int64, flags ...string) bool {
	to := e.fresh()
	if _, err := e.cairn(source, append([]string{"restore", "--to", e.url(to)}, flags...)...); err != nil {
		return false
	}
	b, err := stores.Open(e.Context(), e.url(to))
	e.must(err)
	a := archive.New(b, archive.Options{})
	state, v, err := a.Restore(e.Context(), nil)
	e.must(err)
	kvs, got := archive.AllKeys(state), map[string]string{}
	e.must(a.LoadValues(e.Context(), v.Manifest, kvs))
	for _, kv := range kvs {
		got[string(kv.Key)] = string(kv.Value.Bytes())
	}
	if !maps.Equal(got, e.states[revision]) {
		e.Errorf("restore %v gave %d keys, which are not the %d of revision %d", flags, len(got), len(e.states[revision]), revision)
	}
	return true
}

func lastNumber(pattern, text string) (n int64) {
	for _, match := range regexp.MustCompile(pattern+` (\d+)`).FindAllStringSubmatch(text, -1) {
		n, _ = strconv.ParseInt(match[1], 10, 64)
	}
	return n
}

func TestEveryToolGivesTheRightDataOrAnErrorFromAnySourceWithAnyObjectLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a few thousand commands")
	}
	e := &estate{T: t, dir: t.TempDir(), keys: map[string]string{}, states: map[int64]map[string]string{}}
	e.succeed("seed", "init")
	e.live("seed", "a")
	e.succeed("seed", "restore", "--to", e.url("moved")) // which starts with a snapshot
	e.live("moved", "a")
	early := e.last
	e.succeed("moved", "backup", "--to", e.url("backup"))
	e.copy("moved", "copy")
	e.copy("moved", "home")
	e.succeed("home", "adopt", "--from", e.url("moved"))
	e.live("home", "a")
	e.succeed("home", "backup", "--to", e.url("backup"))
	older, err := os.ReadFile(e.path("home/head"))
	e.must(err)
	then, middle := e.live("home", "b").Format(time.RFC3339Nano), e.last
	e.live("home", "c")
	e.succeed("home", "backup", "--to", e.url("backup"))
	e.copy("home", "unfinished")
	e.must(os.RemoveAll(e.path("unfinished/snapshots")))

	// An undo needs a running node, which would mend the damage. So that has a home of its own, and this one is put back as it was.
	e.copy("home", "running")
	e.must(os.Rename(e.path("home"), e.path("kept")))
	e.copy("kept", "home")
	for _, object := range e.objects("kept") {
		info, err := os.Stat(e.path("kept/" + object))
		e.must(err)
		e.must(os.Chtimes(e.path("home/"+object), info.ModTime(), info.ModTime()))
	}
	e.succeed("running", "adopt", "--from", e.url("home"))
	e.must(os.RemoveAll(e.path("home")))
	e.must(os.Rename(e.path("kept"), e.path("home")))
	running := e.start("running", "c")
	defer running.Close()

	// Each reports whether its command succeeded, and has checked the result if so.
	tools := map[string]func(source string) bool{
		"restore":            func(source string) bool { return e.restores(source, e.last) },
		"restore --time":     func(source string) bool { return e.restores(source, middle, "--time", then) },
		"restore --revision": func(source string) bool { return e.restores(source, early, "--revision", fmt.Sprint(early)) },
		"backup": func(source string) bool {
			to := e.fresh()
			_, err := e.cairn(source, "backup", "--to", e.url(to))
			if err == nil && !e.restores(to, e.last) {
				e.Error("backup succeeded, and cannot be restored")
			}
			return err == nil
		},
		"verify": func(source string) bool {
			said, err := e.cairn(source, "verify")
			through := lastNumber("history through revision", said)
			if err == nil && (through != e.last && source != "copy" && source != "moved" || !e.restores(source, through, "--revision", fmt.Sprint(through))) {
				e.Errorf("verify passed a source that cannot be restored to its end: %s", said)
			}
			return err == nil
		},
		"undo": func(source string) bool {
			said, _ := e.cairn(source, "undo", "/", "--time", then, "--endpoints", running.ClientAddr().String())
			planned := strings.Contains(said, "Back to")
			if planned && !strings.Contains(said, "0 to create, 0 to update, 2 to delete") {
				e.Errorf("undo would make the wrong changes: %s", said)
			}
			return planned
		},
		"status": func(source string) bool {
			said, err := e.cairn(source, "status")
			if (err == nil || strings.Contains(said, "every confirmed write")) && lastNumber(`bucket +at revision`, said) != e.last {
				e.Errorf("status took an old state for the cluster's: %s", said)
			}
			return err == nil
		},
	}
	for _, c := range []struct{ kind, source, sound string }{
		{"home", "home", "restore, restore --time, restore --revision, backup, verify, undo, status,"},
		{"copy", "copy", "restore --revision, verify,"},
		{"moved original", "moved", "restore --revision, verify,"},
		{"backup", "backup", "restore, restore --time, restore --revision, verify, undo,"},
		{"rolled back", "home", "restore --revision,"},
		{"unfinished", "unfinished", ""},
	} {
		in := func(name string, check func()) {
			outer := e.T
			outer.Run(name, func(t *testing.T) {
				e.T = t
				defer func() { e.T = outer }()
				check()
				e.must(os.RemoveAll(e.path("made")))
			})
		}
		all := func() {
			for _, tool := range tools {
				tool(c.source)
			}
		}
		table := func() {
			for name, tool := range tools {
				if succeeded := tool(c.source); succeeded != strings.Contains(c.sound, name+",") {
					e.Errorf("with no object lost, did %s succeed? %t", name, succeeded)
				}
			}
			for _, object := range e.objects(c.source) {
				data, err := os.ReadFile(e.path(c.source + "/" + object))
				e.must(err)
				in("missing "+object, func() { e.without(c.source+"/"+object, nil, all) })
				if len(data) > 0 {
					data[len(data)/2] ^= 1
					in("damaged "+object, func() { e.without(c.source+"/"+object, data, all) })
				}
			}
		}
		if c.kind == "rolled back" {
			in(c.kind, func() { e.without("home/head", older, table) })
		} else {
			in(c.kind, table)
		}
	}
}
