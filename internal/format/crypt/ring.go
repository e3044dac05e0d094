package crypt

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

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

// offerGrace is how long a key that was never used outlasts the file's first line. The leader may have just been told of it.
const offerGrace = time.Minute

// A Ring is a file's keys, as one cluster uses them. The cluster's head says which of them encrypts, so the file's order
// cannot make a node write what another cannot read. But a head is not authenticated, so it
// can bring back no key that the operator has done with. A Ring is safe for concurrent use.
type Ring struct {
	path string

	mu sync.Mutex // guards the rest
	// known has the keys that are in the file, needed or offered. So a bad edit does not stop a running node.
	known  map[ID]*Key
	inFile []ID
	// offered was first in the file at offeredAt, while another encrypted. It is zero again once it is taken up.
	offered   ID
	offeredAt time.Time
	// replaced are those that have given way to another. Only an offer lets one encrypt again.
	replaced []ID
	// recalled were replaced before this process began, by when the cluster had come as far as seen.
	recalled []ID
	seen     head.Mark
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
	if len(r.needed) > 0 && r.inFile[0] != r.needed[0] {
		r.offered, r.offeredAt = r.inFile[0], time.Now()
	}
	r.forgetDropped()
	return nil
}

// forgetDropped's caller holds mu.
func (r *Ring) forgetDropped() {
	if time.Since(r.offeredAt) > offerGrace {
		r.offered = ID{}
	}
	maps.DeleteFunc(r.known, func(id ID, _ *Key) bool {
		return id != r.offered && !slices.Contains(r.inFile, id) && !slices.Contains(r.needed, id)
	})
}

// Reload reads the file again, and returns an error unless a node could start with it.
func (r *Ring) Reload() error {
	if r == nil {
		return nil
	}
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

// Follow returns a Mismatch unless r can go by h's keys. Their first then encrypts.
func (r *Ring) Follow(h *head.Head) error {
	switch {
	case r == nil && len(h.Encryption) > 0:
		return ErrNoKey
	case r == nil || r.follow(h) == nil:
		return nil
	}
	_ = r.Reload() // the key that is lacking says more
	return r.follow(h)
}

func (r *Ring) follow(h *head.Head) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.cluster != 0 && r.cluster != h.Cluster || h.Counter < r.counter:
		return nil // an answer was slow, or the head was replaced or put back, which is its reader's to tell
	case len(h.Encryption) == 0:
		return ErrNotEncrypted
	}
	for _, id := range h.Encryption {
		if r.known[id] == nil {
			return r.lacks(id)
		}
	}
	first := h.Encryption[0]
	if r.seen.Check(h) == nil {
		r.replaced, r.recalled = append(r.replaced, r.recalled...), nil
	} else if h.Cluster == r.seen.Cluster && slices.Contains(r.recalled, first) {
		return nil // it was put back, and the log is saved under the present key
	}
	if first != r.offered && first != r.inFile[0] && slices.Contains(r.replaced, first) {
		return fmt.Errorf("%w: the head goes back to the key whose id is %v, which is not first in --encryption-key-file %s", ErrWrongKey, first, r.path)
	}
	if first == r.offered {
		r.offered = ID{}
	}
	others := h.Encryption
	if r.cluster != 0 {
		others = slices.Concat(r.replaced, r.needed, others)
	}
	r.replaced = nil
	for _, id := range others {
		if id != first && !slices.Contains(r.replaced, id) {
			r.replaced = append(r.replaced, id)
		}
	}
	r.needed, r.cluster, r.counter = h.Encryption, h.Cluster, h.Counter
	r.forgetDropped()
	return nil
}

// Replaced returns the keys that have given way to another, for a later process to Recall.
// It leaves out those that are still needed: a recovery may find no trace of a change that has not ended.
func (r *Ring) Replaced() []ID {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Concat(r.replaced, r.recalled), func(id ID) bool { return slices.Contains(r.needed, id) })
}

// Recall takes in what an earlier process had seen replaced, and the newest head that it knew.
func (r *Ring) Recall(replaced []ID, seen head.Mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if seen.Cluster != 0 {
		r.recalled, r.seen = replaced, seen
	}
}

// Assume stands in for a head until there is one. Those of the file's keys that are among found count as needed, if any are.
// They keep the file's order: what is in a bucket cannot show which is the newest.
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
