package etcdsnap

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

var (
	authBucket  = []byte("auth")
	usersBucket = []byte("authUsers")
	rolesBucket = []byte("authRoles")

	authEnabledKey  = []byte("authEnabled")
	authRevisionKey = []byte("authRevision")
)

func (r *reader) readPolicy(tx *bbolt.Tx) error {
	settings := tx.Bucket(authBucket)
	if settings == nil {
		return nil
	}
	e := &auth.Edit{Settings: auth.Settings{Revision: 1}, Users: map[string]*authpb.User{}, Roles: map[string]*authpb.Role{}}
	if revision := settings.Get(authRevisionKey); len(revision) == 8 {
		e.Revision = binary.BigEndian.Uint64(revision)
	}
	enabled := settings.Get(authEnabledKey)
	if len(enabled) > 1 || len(enabled) == 1 && enabled[0] > 1 {
		return fmt.Errorf("%w: authentication is neither on nor off", codec.ErrCorrupt)
	}
	if bytes.Equal(enabled, []byte{1}) {
		// An import that is run again must come to the same state. Another file gives
		// another salt.
		salt := sha256.Sum256(append([]byte("token salt"), r.fileHash...))
		e.Salt = salt[:]
	}
	r.seed.Policy = e
	return errors.Join(readNamed(tx.Bucket(usersBucket), e.Users), readNamed(tx.Bucket(rolesBucket), e.Roles))
}

func readNamed[T any](b *bbolt.Bucket, items map[string]*T) error {
	if b == nil {
		return nil
	}
	return b.ForEach(func(name, value []byte) error {
		items[string(name)] = new(T)
		if err := proto.Unmarshal(value, any(items[string(name)]).(proto.Message)); err != nil {
			return fmt.Errorf("%w: user or role %q: %w", codec.ErrCorrupt, name, err)
		}
		if !bytes.Equal(any(items[string(name)]).(interface{ GetName() []byte }).GetName(), name) {
			return fmt.Errorf("%w: user or role %q is stored under another name", codec.ErrCorrupt, name)
		}
		return nil
	})
}

// putPolicy leaves out the Salt, for which etcd has no place.
func putPolicy(tx *bbolt.Tx, policy *auth.Policy) error {
	settings, err := tx.CreateBucket(authBucket)
	if err != nil {
		return err
	}
	e := policy.Whole()
	return errors.Join(
		settings.Put(authEnabledKey, codec.AppendBool(nil, policy.Enabled())),
		settings.Put(authRevisionKey, binary.BigEndian.AppendUint64(nil, e.Revision)),
		putNamed(tx, usersBucket, e.Users),
		putNamed(tx, rolesBucket, e.Roles))
}

func putNamed[T proto.Message](tx *bbolt.Tx, bucket []byte, items map[string]T) error {
	b, err := tx.CreateBucket(bucket)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(items)) {
		value, err := proto.Marshal(items[name])
		if err := errors.Join(err, b.Put([]byte(name), value)); err != nil {
			return err
		}
	}
	return nil
}
