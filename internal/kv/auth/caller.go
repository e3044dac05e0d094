package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// SaltBytes is the length of a Settings' Salt, which is enough never to be drawn twice.
const SaltBytes = 32

// A Caller is whom a node has found a request to come from. The zero Caller is
// anonymous, and one with only a Name has shown a certificate.
type Caller struct {
	Name string
	// password tells which password earned the caller's token, and under which Salt,
	// so that a leader or a long-lived stream notices when either is replaced.
	password uint64
}

// Node is the caller when a node acts for itself, or for many clients that it has
// checked. No token or certificate stands for it.
var Node = Caller{password: 1}

func (p *Policy) fingerprint(u *User) uint64 {
	if u == nil {
		return 0
	}
	return max(xxhash.Sum64(u.Password)^xxhash.Sum64(p.settings.Salt), 1)
}

// A stamp follows a password's hash, so that no two settings of a password give one fingerprint, even with the same hash.
const (
	stampMark = "\x00stamp"
	// NonceBytes is the length of the random part of a stamp.
	NonceBytes = 16
)

// Stamped returns what to store of a hash that an administrator has given.
func Stamped(hash []byte, nonce [NonceBytes]byte) []byte {
	return slices.Concat(hash, []byte(stampMark), nonce[:])
}

// Hash returns a User's Password as it was given.
func Hash(stored []byte) []byte {
	if hash, stamped := bytes.CutSuffix(stored[:max(len(stored)-NonceBytes, 0)], []byte(stampMark)); stamped {
		return hash
	}
	return stored
}

// Tag returns a number that is 0 if c is anonymous, and that no two users share, by chance or by choice.
func (c Caller) Tag() uint64 {
	if c.Name == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(c.Name))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

// Append appends c's encoding.
func (c Caller) Append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(codec.AppendBytes(b, c.Name), c.password)
}

// ReadCaller reads what Append wrote.
func ReadCaller(r *codec.Reader) Caller { return Caller{string(r.Bytes()), r.Uint64()} }
