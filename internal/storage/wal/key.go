package wal

import (
	"path/filepath"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// An encrypted directory has a random key of its own, which the manifest holds under the cluster's current key.
// A spare file holds it too, so that a damaged manifest does not cost every entry.
// Only those two need be written to free it from an old key. A directory that is bound to no cluster has no entries, and stores
// no key: the file's keys are not yet known to be the right ones.

// spareKeyName is one that a release without the spare deletes, as a file of witnesses that no manifest names.
// It would otherwise leave the spare under a key that it retires.
const spareKeyName = "ffffffffffffffff" + witnessSuffix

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

// keepSpareKey makes the spare file hold a wrapped key, or removes it given nil. The log goes on
// without one, as on a full disk, but not with one under an old key. The caller holds layout, and syncs the directory.
func (l *Log) keepSpareKey(wrapped []byte) error {
	if l.keys == nil || wrapped != nil && l.spareKeyUnder == crypt.IDOf(wrapped) {
		return nil
	}
	if wrapped != nil && l.create(spareKeyName, func(f File) error { return writeAndSync(f, appendChecksum(wrapped), 0) }) == nil {
		l.spareKeyUnder = crypt.IDOf(wrapped)
		return nil
	}
	l.spareKeyUnder = crypt.ID{}
	return l.remove(spareKeyName)
}

// readSpareKey returns the wrapped key, or nil if there is no sound one.
func (l *Log) readSpareKey() []byte {
	file, _ := l.fs.ReadFile(l.path(spareKeyName))
	wrapped, _ := cutChecksum(file)
	return wrapped
}
