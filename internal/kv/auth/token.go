package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// tokenVersion numbers the format in docs/reference/formats/token.md.
const tokenVersion = 1

// A Token says that a caller gave their password to the process that signed it. That
// process's private key is only in its memory.
type Token struct {
	Caller Caller
	Expiry int64 // in Unix milliseconds, unless a TokenRecord extends it
	Key    ed25519.PublicKey

	bytes []byte
}

// Token returns a token for one of p's users.
func (p *Policy) Token(u *User, expiry int64, key ed25519.PrivateKey) string {
	claim := Caller{u.Name, p.fingerprint(u)}.Append([]byte{tokenVersion})
	claim = append(binary.AppendUvarint(claim, uint64(expiry)), key.Public().(ed25519.PublicKey)...)
	return base64.RawURLEncoding.EncodeToString(append(claim, ed25519.Sign(key, claim)...))
}

// ParseToken reads what a token claims, and checks none of it.
func ParseToken(text string) (t Token, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := codec.NewReader(b)
	version := r.Byte()
	t = Token{Caller: ReadCaller(&r), Expiry: int64(r.Uvarint()), Key: r.Take(ed25519.PublicKeySize), bytes: b}
	r.Take(ed25519.SignatureSize)
	return t, err == nil && r.Finish() == nil && version == tokenVersion && t.Caller.Name != "" && t.Caller.password != 0
}

// Signed reports whether t was signed by its Key, which takes about 40 µs.
func (t *Token) Signed() bool {
	claimBytes := len(t.bytes) - ed25519.SignatureSize
	return ed25519.Verify(t.Key, t.bytes[:claimBytes], t.bytes[claimBytes:])
}

// A TokenID names a token or a signing key, and is no help in making either.
type TokenID struct {
	Owner  uint32 // half the Tag of a token's caller, which serves only to count its share, or 0 for a key
	Digest [16]byte
}

// ID returns the id of t.
func (t *Token) ID() TokenID { return newTokenID(max(uint32(t.Caller.Tag()), 1), t.bytes) }

// KeyID returns the id of a signing key.
func KeyID(key ed25519.PublicKey) TokenID { return newTokenID(0, key) }

func newTokenID(owner uint32, b []byte) TokenID {
	sum := sha256.Sum256(b)
	return TokenID{owner, [16]byte(sum[:])}
}

// A TokenRecord tells every node to accept a signing key, or a token, until Expiry.
// In an entry, an Expiry of 0 removes the record.
type TokenRecord struct {
	TokenID
	Expiry int64 // in Unix milliseconds
	// KeptUntil is a time on the cluster's clock, which never runs fast, before which the record is not removed.
	// The leader sets it.
	KeptUntil int64
}
