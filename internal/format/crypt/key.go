// Package crypt encrypts what a cluster stores. docs/reference/formats/encryption.md has the bytes.
//
// The construction is XChaCha20-Poly1305. Its nonces have 192 bits, so they can be drawn at random for any number of
// pieces, by any number of processes. A nil *Key or *Ring stands for no encryption.
package crypt

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

const (
	secretBytes = 32
	nonceBytes  = chacha20poly1305.NonceSizeX
)

// errForged is corruption, since the key is the right one.
var errForged = fmt.Errorf("%w: it fails authentication", codec.ErrCorrupt)

// A Key encrypts pieces, each of which can be decrypted alone. It is safe for concurrent use.
type Key struct {
	secret []byte
	id     ID
	aead   cipher.AEAD
}

func newKey(secret []byte) *Key {
	k := &Key{secret: secret}
	k.id = ID(k.Derive("id"))
	k.aead, _ = chacha20poly1305.NewX(k.Derive("data")) // which fails only for another length
	return k
}

// Derive returns a secret for one purpose, which tells nothing of k.
func (k *Key) Derive(purpose string) []byte {
	if k == nil {
		return nil
	}
	derived, _ := hkdf.Key(sha256.New, k.secret, nil, "cairn "+purpose, secretBytes) // which fails only for kilobytes
	return derived
}

// Overhead returns how many bytes Encrypt adds.
func (k *Key) Overhead() int {
	if k == nil {
		return 0
	}
	return chacha20poly1305.Overhead + nonceBytes
}

// Encrypt makes a piece of b[from:], in place if b has room, and returns the longer b. Decrypt needs the same context.
func (k *Key) Encrypt(b []byte, from int, context []byte) []byte {
	if k == nil {
		return b
	}
	end := len(b)
	b = slices.Grow(b, k.Overhead())[:end+k.Overhead()]
	nonce := b[len(b)-nonceBytes:]
	rand.Read(nonce)
	k.aead.Seal(b[from:from], nonce, b[from:end], context)
	return b
}

// Encrypted is Encrypt for bytes that must stay as they are.
func (k *Key) Encrypted(plain, context []byte) []byte {
	if k == nil {
		return plain
	}
	return k.Encrypt(append(make([]byte, 0, len(plain)+k.Overhead()), plain...), 0, context)
}

// Decrypt returns what a piece holds, in the piece's own memory.
func (k *Key) Decrypt(piece, context []byte) ([]byte, error) {
	if k == nil {
		return piece, nil
	}
	return k.decrypt(piece[:0], piece, context)
}

func (k *Key) decrypt(into, piece, context []byte) ([]byte, error) {
	if end := len(piece) - nonceBytes; end >= 0 {
		if plain, err := k.aead.Open(into, piece[end:], piece[:end], context); err == nil {
			return plain, nil
		}
	}
	return nil, errForged
}
