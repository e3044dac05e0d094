package wal

import (
	"path/filepath"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// An encrypted directory has a random key of its own, which the manifest holds under the cluster's current key.
// So one rename frees all of it from an old one. A directory that is bound to no cluster has no entries, and stores
// no key: the file's keys are not yet known to be the right ones.

// Key returns the directory's key, or nil if it is not encrypted.
func (l *Log) Key() *crypt.Key { return l.key }

// KeyOf is Key for a directory that is not opened. If that has no log, the key is a new one. It changes nothing.
func KeyOf(fs FS, dir string, keys *crypt.Ring) (*crypt.Key, error) {
	b, _ := fs.ReadFile(filepath.Join(dir, manifestName))
	m, _ := decodeManifest(b)
	return m.unwrapKey(keys)
}

func (m *manifest) unwrapKey(keys *crypt.Ring) (*crypt.Key, error) {
	switch {
	case m.wrappedKey != nil:
		return keys.Unwrap(m.wrappedKey)
	case m.cluster != 0 && keys != nil:
		return nil, crypt.ErrNotEncrypted
	}
	return keys.NewKey(), nil
}

// Needs returns the cluster's key that the next Open will need.
func (l *Log) Needs() crypt.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.needs
}
