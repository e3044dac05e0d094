package auth

import (
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// The encodings of a Change and an Edit are in docs/reference/formats/effects.md. Nothing that is read aliases its input.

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

// TokenRecordBytesMax bounds a TokenRecord's encoding.
const TokenRecordBytesMax = binary.MaxVarintLen32 + len(TokenID{}.Digest) + 2*binary.MaxVarintLen64

// AppendTokenRecords appends a list of records.
func AppendTokenRecords(b []byte, records []TokenRecord) []byte {
	return appendList(b, records, func(b []byte, r TokenRecord) []byte {
		b = append(binary.AppendUvarint(b, uint64(r.Owner)), r.Digest[:]...)
		return binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.Expiry)), uint64(r.KeptUntil))
	})
}

// ReadTokenRecords reads what AppendTokenRecords wrote.
func ReadTokenRecords(r *codec.Reader) (records []TokenRecord) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		record := TokenRecord{TokenID: TokenID{Owner: uint32(r.Uvarint())}}
		copy(record.Digest[:], r.Take(len(record.Digest)))
		record.Expiry, record.KeptUntil = int64(r.Uvarint()), int64(r.Uvarint())
		records = append(records, record)
	}
	return records
}

// Append appends e's encoding. Equal edits give equal bytes.
func (e *Edit) Append(b []byte) []byte {
	b = codec.AppendBytes(binary.AppendUvarint(b, e.Revision), e.Salt)
	b = appendNamed(b, e.Users, func(b []byte, u *authpb.User) []byte {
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
