package crypt

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// An ID names a key in the open.
type ID = head.KeyID

// IDBytes is the length of the ID with which a Ring's pieces begin.
const IDBytes = len(ID{})

// A Mismatch says that the keys do not go with the data, which is sound. Like data of a later
// build that is no damage, and no reason to try again, so it is also a codec.ErrUnknownVersion.
type Mismatch string

const (
	ErrNoKey        Mismatch = "the data is encrypted: give --encryption-key-file"
	ErrWrongKey     Mismatch = "wrong encryption key"
	ErrNotEncrypted Mismatch = "the data is not encrypted, but --encryption-key-file was given. To encrypt a cluster, make a new one from it with `cairn restore`"
)

func (m Mismatch) Error() string { return string(m) }
func (m Mismatch) Unwrap() error { return codec.ErrUnknownVersion }

// A Ring is a file's keys, as one cluster uses them. The cluster's head says which of them
// encrypts, so the file's order cannot make a node write what another cannot read. It is safe for concurrent use.
type Ring struct {
	path string

	mu sync.Mutex // guards the rest
	// known has every key that the file has had, so that a bad edit does not stop a running node.
	known  map[ID]*Key
	inFile []ID
	// needed are those of the newest head, which had that counter. The first encrypts.
	needed           []ID
	cluster, counter uint64
}

// Load reads a key file. It returns nil for an empty path. Until a head says otherwise, the first key encrypts.
func Load(path string) (*Ring, error) {
	if path == "" {
		return nil, nil
	}
	r := &Ring{path: path, known: map[ID]*Key{}}
	if err := r.read(); err != nil {
		return nil, err
	}
	r.needed = r.inFile[:1]
	return r, nil
}

// ForAnother returns the same keys, for another cluster.
func (r *Ring) ForAnother() *Ring {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return &Ring{path: r.path, known: maps.Clone(r.known), inFile: r.inFile, needed: r.inFile[:1]}
}

func (r *Ring) read() error {
	keys, err := readKeys(r.path)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inFile = idsOf(keys)
	for _, k := range keys {
		r.known[k.id] = k
	}
	return nil
}

// Reload reads the file again, and returns an error unless a node could start with it.
func (r *Ring) Reload() error {
	if info, err := os.Stat(r.path); err != nil || info.Mode().IsRegular() { // a pipe can be read only once
		if err := r.read(); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checkFile()
}

// checkFile's caller holds mu.
func (r *Ring) checkFile() error {
	for _, id := range r.needed {
		if !slices.Contains(r.inFile, id) {
			return r.lacks(id)
		}
	}
	return nil
}

// lacks's caller holds mu.
func (r *Ring) lacks(id ID) error {
	return fmt.Errorf("%w: the data needs the key whose id is %v, and --encryption-key-file %s has only %v", ErrWrongKey, id, r.path, r.inFile)
}

// Wanted returns the file's first key. That is zero if the file lacks one that is needed, as another cluster's would.
func (r *Ring) Wanted() ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checkFile() != nil {
		return ID{}
	}
	return r.inFile[0]
}

// FileHas reports whether the file had that key when it was last read.
func (r *Ring) FileHas(id ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.inFile, id)
}

// find reads the file again if it has to.
func (r *Ring) find(id ID) (*Key, error) {
	if r == nil {
		return nil, ErrNoKey
	}
	look := func() (*Key, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if k := r.known[id]; k != nil {
			return k, nil
		}
		return nil, r.lacks(id)
	}
	if k, err := look(); err == nil {
		return k, nil
	}
	_ = r.Reload() // the key that is lacking says more
	return look()
}

// Follow returns a Mismatch unless r has h's keys. Their first then encrypts, unless a later head has been seen.
func (r *Ring) Follow(h *head.Head) error {
	if r != nil && r.isOfAnother(h.Cluster) {
		return nil // that the head was replaced is the graver news, and its reader's to tell
	}
	for _, id := range h.Encryption {
		if _, err := r.find(id); err != nil {
			return err
		}
	}
	switch {
	case r == nil:
		return nil
	case len(h.Encryption) == 0:
		return ErrNotEncrypted
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if h.Counter >= r.counter {
		r.needed, r.cluster, r.counter = h.Encryption, h.Cluster, h.Counter
	}
	return nil
}

func (r *Ring) isOfAnother(cluster uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cluster != 0 && r.cluster != cluster
}

// Assume stands in for a head until there is one. Those of the file's keys that are among found count as needed, if any are.
func (r *Ring) Assume(found ...ID) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if ids := slices.DeleteFunc(slices.Clone(r.inFile), func(id ID) bool { return !slices.Contains(found, id) }); len(ids) > 0 {
		r.needed = ids
	}
}

// Needed returns the keys for a new head to name.
func (r *Ring) Needed() []ID {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.needed)
}

func (r *Ring) current() *Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known[r.needed[0]]
}

// Current returns the key that encrypts, or zero.
func (r *Ring) Current() ID {
	if r == nil {
		return ID{}
	}
	return r.current().id
}

// Overhead returns how many bytes a piece has beside what it holds.
func (r *Ring) Overhead() int {
	if r == nil {
		return 0
	}
	return IDBytes + r.current().Overhead()
}

// Encrypt is Key.Encrypt with the current key. b[from:] begins with IDBytes of room.
func (r *Ring) Encrypt(b []byte, from int, context []byte) []byte {
	k := r.current()
	copy(b[from:], k.id[:])
	return k.Encrypt(b, from+IDBytes, context)
}

// IDOf returns the key of the piece that begins with b.
func IDOf(b []byte) (id ID) {
	copy(id[:], b)
	return id
}

// Decrypt returns, in new memory, what a piece holds. Its error is a Mismatch or codec.ErrCorrupt.
func (r *Ring) Decrypt(piece, context []byte) ([]byte, error) {
	if len(piece) < IDBytes {
		return nil, errForged
	}
	k, err := r.find(IDOf(piece))
	if err != nil {
		return nil, err
	}
	return k.decrypt(nil, piece[IDBytes:], context)
}

// NewKey returns a random key, for local files. It is nil if r is.
func (r *Ring) NewKey() *Key {
	if r == nil {
		return nil
	}
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return newKey(secret)
}

var wrapContext = []byte("key")

// Wrap returns a piece that holds k.
func (r *Ring) Wrap(k *Key) []byte {
	return r.Encrypt(append(make([]byte, IDBytes), k.secret...), 0, wrapContext)
}

// Unwrap undoes Wrap.
func (r *Ring) Unwrap(piece []byte) (*Key, error) {
	secret, err := r.Decrypt(piece, wrapContext)
	if err != nil {
		return nil, err
	}
	return newKey(secret), nil
}

// Salt returns the source of the entries' salts, which is nil if r is. The runtime's generator is ChaCha8, seeded by the system.
func (r *Ring) Salt() entry.Salt {
	if r == nil {
		return nil
	}
	return mathrand.Uint64
}

// Prove returns a code of challenge under each key that is needed or in the file, since the other side may have any of them.
func (r *Ring) Prove(challenge []byte) (proof []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ids := slices.Concat(r.needed, r.inFile)
	for i, id := range ids {
		if !slices.Contains(ids[:i], id) {
			mac := hmac.New(sha256.New, r.known[id].Derive("peer"))
			mac.Write(challenge)
			proof = mac.Sum(proof)
		}
	}
	return proof
}

// Proven reports whether proof is from a Ring that shares such a key with r.
func (r *Ring) Proven(challenge, proof []byte) bool {
	for own := range slices.Chunk(r.Prove(challenge), sha256.Size) {
		for theirs := range slices.Chunk(proof, sha256.Size) {
			if hmac.Equal(own, theirs) {
				return true
			}
		}
	}
	return false
}
