package cluster

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	h "promises/history"
)

// rotationMax bounds each step of a change of the key. The documents say half a minute, and a fault may hold it up.
const rotationMax = 3 * time.Minute

func encrypted(p *Profile) bool { return p.Encrypted && mayLoseHead(p) }

// encrypt gives a key file to every command that is started before undo is called.
func (r *runner) encrypt() (undo func(), err error) {
	const variable = "CAIRN_ENCRYPTION_KEY_FILE"
	return func() { os.Unsetenv(variable) }, errors.Join(r.addKey(), os.Setenv(variable, r.disk("keys")))
}

// addKey puts a new key above all that there have been.
func (r *runner) addKey() error {
	key := make([]byte, 32)
	rand.Read(key)
	r.keys = append([]string{base64.StdEncoding.EncodeToString(key)}, r.keys...)
	return r.writeKeys("keys", r.keys...)
}

func (r *runner) writeKeys(file string, keys ...string) error {
	draft := r.disk(file + ".new")
	return errors.Join(os.WriteFile(draft, []byte(strings.Join(keys, "\n")), 0o600), os.Rename(draft, r.disk(file)))
}

// awaitKeys waits until the bucket's head names at most so many keys, and its first is not old. It returns that first.
func (r *runner) awaitKeys(old string, most int) (string, error) {
	var head struct{ Body struct{ Encryption []string } }
	for end := time.Now().Add(rotationMax); time.Now().Before(end) && sleep(r.ctx, 20*time.Millisecond); {
		object, err := os.ReadFile(r.object("head"))
		if err := errors.Join(err, json.Unmarshal(object, &head)); err != nil {
			return "", err
		}
		if ids := head.Body.Encryption; len(ids) > 0 && len(ids) <= most && ids[0] != old {
			return ids[0], nil
		}
	}
	return "", fmt.Errorf("the change from key %q is stuck at %v", old, head.Body.Encryption)
}

// changeKey does what docs/operate/security.md says, but keeps the old keys in the file. It calls begun once the new one encrypts.
func (r *runner) changeKey(begun func()) error {
	old, err := r.awaitKeys("", 1)
	if err = errors.Join(err, r.addKey()); err == nil {
		_, err = r.awaitKeys(old, 2)
	}
	if err == nil {
		begun()
		_, err = r.awaitKeys(old, 1)
	}
	return err
}

// rotateKeys changes the key again and again during a fault, and has the bucket verified with each new one alone.
func (t *turn) rotateKeys(fault func()) {
	var over atomic.Bool
	done := make(chan error)
	go func() {
		var err error
		for first := true; err == nil && (first || !over.Load()); first = false {
			if err = t.changeKey(func() {}); err == nil {
				err = t.writeKeys("newest-key", t.keys[0])
				t.verify(0, "the bucket, with its new key alone", "--encryption-key-file", t.disk("newest-key"))
			}
		}
		done <- err
	}()
	fault()
	t.must(t.heal())
	for over.Store(true); ; t.must(t.heal()) { // a node may still have been stopping
		select {
		case err := <-done:
			t.must(err)
			t.Detail += fmt.Sprint(", at key ", len(t.keys))
			return
		case <-time.After(time.Second):
		}
	}
}

// dropOldKey has a fault strike in a change of the key. At the moment that the change ends, all nodes crash and lose the old keys.
func (t *turn) dropOldKey(fault func()) {
	t.must(t.changeKey(func() {
		t.wait(time.Duration(t.rng.IntN(3000)) * time.Millisecond) // with Churn, the bucket is rewritten within that time
		fault()
		t.must(t.heal())
	}))
	t.kill(t.all()...)
	t.Restarted = h.Now()
	t.must(t.writeKeys("keys", t.keys[0]))
}

// search looks for the prefix of the run's keys in every bucket and on every disk.
func (r *runner) search(prefix string) error {
	s := &h.Search{}
	err := filepath.WalkDir(r.disk(""), func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() || filepath.Dir(path) == r.disk("") { // where a client's snapshots are kept
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(prefix)) {
			s.Found = append(s.Found, path)
		}
		s.Files++
		return err
	})
	r.out.Write(h.Record{Search: s})
	return err
}
