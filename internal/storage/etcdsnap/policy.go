package etcdsnap

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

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

func (r *reader) readPolicy(d *database) error {
	settings, err := d.items(authBucket)
	if err != nil || !d.has(authBucket) {
		return err
	}
	e := &auth.Edit{Settings: auth.Settings{Revision: 1}, Users: map[string]*authpb.User{}, Roles: map[string]*authpb.Role{}}
	if revision := settings[string(authRevisionKey)]; len(revision) == 8 {
		e.Revision = binary.BigEndian.Uint64(revision)
	}
	enabled := settings[string(authEnabledKey)]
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
	return errors.Join(readNamed(d, usersBucket, e.Users), readNamed(d, rolesBucket, e.Roles))
}

func readNamed[T any](d *database, bucket []byte, items map[string]*T) error {
	return d.each(bucket, oldestFirst, func(name, value []byte) error {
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

// addPolicy leaves out the Salt, for which etcd has no place.
func addPolicy(buckets map[string]items, policy *auth.Policy) error {
	e := policy.Whole()
	for _, u := range e.Users {
		u.Password = auth.Hash(u.Password)
	}
	buckets[string(authBucket)] = list{
		{authEnabledKey, codec.AppendBool(nil, policy.Enabled())},
		{authRevisionKey, binary.BigEndian.AppendUint64(nil, e.Revision)},
	}
	return errors.Join(addNamed(buckets, usersBucket, e.Users), addNamed(buckets, rolesBucket, e.Roles))
}

func addNamed[T proto.Message](buckets map[string]items, bucket []byte, named map[string]T) error {
	var all list
	for _, name := range slices.Sorted(maps.Keys(named)) {
		value, err := proto.Marshal(named[name])
		if err != nil {
			return err
		}
		all = append(all, item{[]byte(name), value})
	}
	buckets[string(bucket)] = all
	return nil
}
