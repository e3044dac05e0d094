package auth

import (
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/codec"
)

// An Edit's encoding is in docs/formats/effects.md. Nothing that is read aliases its input.

// Append appends c's encoding.
func (c *Change) Append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(append(b, byte(c.Op)), c.User), c.Role)
	b = codec.AppendBool(codec.AppendBytes(b, c.Secret), c.NoPassword)
	if b = codec.AppendBool(b, c.Permission != nil); c.Permission != nil {
		b = appendPermission(b, c.Permission)
	}
	return b
}

// ReadChange reads what Append wrote.
func ReadChange(r *codec.Reader) *Change {
	c := &Change{Op: Op(r.Byte()), User: string(r.Bytes()), Role: string(r.Bytes()), Secret: slices.Clone(r.Bytes()), NoPassword: r.Bool()}
	if r.Bool() {
		c.Permission = readPermission(r)
	}
	if c.Op < Enable || c.Op >= opEnd {
		r.Fail("unknown change to users and roles")
	}
	return c
}

func appendPermission(b []byte, p *authpb.Permission) []byte {
	return codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(b, uint64(p.PermType)), p.Key), p.RangeEnd)
}

func readPermission(r *codec.Reader) *authpb.Permission {
	return &authpb.Permission{PermType: authpb.Permission_Type(r.Uvarint()), Key: slices.Clone(r.Bytes()), RangeEnd: slices.Clone(r.Bytes())}
}

// tokenCarrier is the name under which an Edit's Tokens are written among its users, in
// place of a password. A build without signing keys stops at an effect that it doesn't
// know. It takes this for a user who cannot sign in, and so can share a cluster with us.
const tokenCarrier = "\x00tokens"

// TokenRecordBytes is the length of a TokenRecord's encoding.
const TokenRecordBytes = 4 + 16 + 8

// AppendTokenRecords appends records, which run to the end of whatever contains them.
func AppendTokenRecords(b []byte, records []TokenRecord) []byte {
	for _, r := range records {
		b = append(binary.LittleEndian.AppendUint32(b, r.Owner), r.Digest[:]...)
		b = binary.LittleEndian.AppendUint64(b, uint64(r.Expiry))
	}
	return b
}

// ReadTokenRecords reads the whole records in b.
func ReadTokenRecords(b []byte) (records []TokenRecord) {
	for ; len(b) >= TokenRecordBytes; b = b[TokenRecordBytes:] {
		id := TokenID{binary.LittleEndian.Uint32(b), [16]byte(b[4:])}
		records = append(records, TokenRecord{id, int64(binary.LittleEndian.Uint64(b[20:]))})
	}
	return records
}

// Append appends e's encoding. Equal edits give equal bytes.
func (e *Edit) Append(b []byte) []byte {
	users := e.Users
	if len(e.Tokens) > 0 {
		carrier := &authpb.User{Password: AppendTokenRecords(nil, e.Tokens), Options: &authpb.UserAddOptions{NoPassword: true}}
		users = map[string]*authpb.User{tokenCarrier: carrier}
		maps.Copy(users, e.Users)
	}
	b = codec.AppendBytes(binary.AppendUvarint(b, e.Revision), e.Secret)
	b = appendNamed(b, users, func(b []byte, u *authpb.User) []byte {
		b = codec.AppendBool(codec.AppendBytes(b, u.Password), u.Options.GetNoPassword())
		return appendList(b, u.Roles, codec.AppendBytes)
	})
	return appendNamed(b, e.Roles, func(b []byte, role *authpb.Role) []byte {
		return appendList(b, role.KeyPermission, appendPermission)
	})
}

// ReadEdit reads what Append wrote.
func ReadEdit(r *codec.Reader) *Edit {
	e := newEdit(Settings{r.Uvarint(), slices.Clone(r.Bytes())})
	for range r.Count() {
		name := string(r.Bytes())
		if e.Users[name] = nil; r.Bool() {
			u := &authpb.User{Name: []byte(name), Password: slices.Clone(r.Bytes()), Options: &authpb.UserAddOptions{NoPassword: r.Bool()}}
			for range r.Count() {
				u.Roles = append(u.Roles, string(r.Bytes()))
			}
			e.Users[name] = u
		}
	}
	e.Tokens = ReadTokenRecords(e.Users[tokenCarrier].GetPassword())
	delete(e.Users, tokenCarrier)
	for range r.Count() {
		name := string(r.Bytes())
		if e.Roles[name] = nil; r.Bool() {
			role := &authpb.Role{Name: []byte(name)}
			for range r.Count() {
				role.KeyPermission = append(role.KeyPermission, readPermission(r))
			}
			e.Roles[name] = role
		}
	}
	return e
}

func appendNamed[T any](b []byte, items map[string]*T, appendItem func([]byte, *T) []byte) []byte {
	return appendList(b, slices.Sorted(maps.Keys(items)), func(b []byte, name string) []byte {
		if b = codec.AppendBool(codec.AppendBytes(b, name), items[name] != nil); items[name] != nil {
			b = appendItem(b, items[name])
		}
		return b
	})
}

func appendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}
