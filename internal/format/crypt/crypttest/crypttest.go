// Package crypttest makes key files for tests.
package crypttest

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// Line returns the key that a name stands for.
func Line(name string) string {
	secret := sha256.Sum256([]byte(name))
	return base64.StdEncoding.EncodeToString(secret[:])
}

// Write replaces a file, at one instant, by one with the named keys.
func Write(t testing.TB, path string, names ...string) {
	var text string
	for _, name := range names {
		text += Line(name) + "\n"
	}
	if err := errors.Join(os.WriteFile(path+".new", []byte(text), 0o600), os.Rename(path+".new", path)); err != nil {
		t.Fatal(err)
	}
}

// File returns the path of a new file with the named keys.
func File(t testing.TB, names ...string) string {
	path := filepath.Join(t.TempDir(), "keys")
	Write(t, path, names...)
	return path
}

// Ring returns the named keys, or nil if there are none.
func Ring(t testing.TB, names ...string) *crypt.Ring {
	if len(names) == 0 {
		return nil
	}
	r, err := crypt.Load(File(t, names...))
	if err != nil {
		t.Fatal(err)
	}
	return r
}
