package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/codec"
)

// SecretBytes is the length of a Settings' Secret.
const SecretBytes = sha256.Size

// A Caller is whom a node has found a request to come from. The zero Caller is
// anonymous, and one with only a Name has shown a certificate.
type Caller struct {
	Name string
	// password tells which password earned the caller's token, and which secret signed
	// it, so that a leader or a long-lived stream notices when either is replaced.
	password uint64
}

// Node is the caller when a node acts for itself, or for many clients that it has
// checked. No token or certificate stands for it.
var Node = Caller{password: 1}

func (p *Policy) fingerprint(u *authpb.User) uint64 {
	if u == nil {
		return 0
	}
	return max(xxhash.Sum64(u.Password)^xxhash.Sum64(p.settings.Secret), 1)
}

// Tag returns a number that is 0 if c is anonymous, and seldom shared by two users.
func (c Caller) Tag() uint32 {
	if c.Name == "" {
		return 0
	}
	return max(uint32(xxhash.Sum64String(c.Name)), 1)
}

// Append appends c's encoding.
func (c Caller) Append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(codec.AppendBytes(b, c.Name), c.password)
}

// ReadCaller reads what Append wrote.
func ReadCaller(r *codec.Reader) Caller { return Caller{string(r.Bytes()), r.Uint64()} }

// Token returns a token for one of p's users. It is stored nowhere, and is good on
// every node until it expires, the password changes or authentication is turned off.
// It is the user's name, the time of expiry, and a signature.
func (p *Policy) Token(u *authpb.User, expiry time.Time) string {
	claim := binary.AppendUvarint(codec.AppendBytes(nil, u.Name), uint64(expiry.Unix()))
	return base64.RawURLEncoding.EncodeToString(append(claim, p.sign(claim, u)...))
}

// Bearer returns the caller who shows this token.
func (p *Policy) Bearer(token string, now time.Time) (Caller, Refusal) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	r := codec.NewReader(b)
	name, expiry, signature := string(r.Bytes()), int64(r.Uvarint()), r.Take(sha256.Size)
	u := p.User(name)
	if err != nil || r.Finish() != nil || u == nil || !p.Enabled() || now.Unix() > expiry ||
		!hmac.Equal(signature, p.sign(b[:len(b)-len(signature)], u)) {
		return Caller{}, InvalidToken
	}
	return Caller{name, p.fingerprint(u)}, Allowed
}

func (p *Policy) sign(claim []byte, u *authpb.User) []byte {
	mac := hmac.New(sha256.New, p.settings.Secret)
	mac.Write(claim)
	mac.Write(u.Password)
	return mac.Sum(nil)
}
