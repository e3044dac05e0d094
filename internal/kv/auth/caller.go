package auth

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// SaltBytes is the length of Settings.Salt. It is long enough that no salt is ever drawn twice.
const SaltBytes = 32

// A Caller is the authenticated sender of a request. The zero Caller is anonymous. One with only a
// Name was authenticated by a client certificate.
type Caller struct {
	Name string
	// password is a fingerprint of the password that earned the caller's token, and of the Salt at
	// that time. It lets a leader or a long-lived stream notice that either has been replaced.
	password uint64
}

// Node is the caller when a node acts for itself, or for many clients that it has already
// authorized. No token or certificate can produce it.
var Node = Caller{password: 1}

func (p *Policy) fingerprint(u *authpb.User) uint64 {
	if u == nil {
		return 0
	}
	return max(xxhash.Sum64(u.Password)^xxhash.Sum64(p.settings.Salt), 1)
}

// Tag returns a short hash of c's name, or 0 if c is anonymous. Two users seldom share a tag.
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
