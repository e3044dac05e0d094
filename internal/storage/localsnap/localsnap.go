// Package localsnap keeps on a node's own disk what the node would need from the bucket in order to
// start: the head, the other nodes' records, and the state at the head's tip. A node writes this
// local snapshot when the bucket goes down, and deletes it when the bucket is back.
//
// A node is correct without one, since it then waits for the bucket. So a snapshot that is missing,
// damaged or out of date is simply not used. docs/reference/formats/wal.md describes the file.
package localsnap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	fileName = "local-snapshot"
	tempName = fileName + ".tmp"

	magic   = "cairnlocal"
	version = 1

	// pieceBytes is how much is written back to the disk at a time. All nodes write their snapshots
	// at once, and the syncs of their logs must not wait behind a whole one.
	pieceBytes = 256 << 10
)

// A Snapshot is what a node starts from while the bucket is down.
type Snapshot struct {
	Head  head.Version
	Peers []head.Node
	// PeerKey is the private key that the other nodes have read from this node's record. It is
	// empty if the operator supplies the key.
	PeerKey []byte
	// State is at the head's tip. Its large values are only in the node's cache.
	State *store.State
}

// Write replaces the snapshot in dir.
func Write(ctx context.Context, dir string, s *Snapshot) error {
	temp := filepath.Join(dir, tempName)
	file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temp)
	if err := errors.Join(s.writeTo(ctx, file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(temp, filepath.Join(dir, fileName))
}

func (s *Snapshot) writeTo(ctx context.Context, file *os.File) (err error) {
	b := binary.AppendUvarint([]byte(magic), version)
	b = codec.AppendBytes(codec.AppendBytes(b, s.Head.Encode()), s.Head.ETag)
	b = binary.AppendUvarint(codec.AppendBytes(b, s.PeerKey), uint64(len(s.Peers)))
	for _, peer := range s.Peers {
		b = codec.AppendBytes(b, peer.Encode())
	}
	b = codec.AppendBytes(b, s.State.AppendMeta(nil))

	sum := xxhash.New()
	var offset int64
	writePiece := func() error {
		sum.Write(b)
		n, err := file.Write(b)
		yield.WriteBack(file, offset, int64(n))
		yield.Yield()
		offset += int64(n)
		b = b[:0]
		return errors.Join(err, ctx.Err())
	}
	_ = s.State.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { // a State never fails
		b = entry.AppendVersion(codec.AppendBytes(b, kv.Key), kv)
		if len(b) >= pieceBytes {
			err = writePiece()
		}
		return err == nil
	})
	if err := errors.Join(err, writePiece()); err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(nil, sum.Sum64()))
	return err
}

// Read returns the snapshot in dir, or nil if there is none.
func Read(dir string) (*Snapshot, error) {
	data, err := os.ReadFile(filepath.Join(dir, fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	n := len(data) - 8
	if n < 0 || binary.LittleEndian.Uint64(data[n:]) != xxhash.Sum64(data[:n]) {
		return nil, fmt.Errorf("%w: checksum mismatch", codec.ErrCorrupt)
	}
	r := codec.NewReader(data[:n])
	if string(r.Take(len(magic))) != magic || r.Uvarint() != version {
		return nil, codec.ErrUnknownVersion
	}
	return decode(&r)
}

// decode copies all that it keeps, so that the file's bytes can be freed.
func decode(r *codec.Reader) (_ *Snapshot, err error) {
	s := new(Snapshot)
	s.Head.Head, err = head.Decode(r.Bytes())
	if err != nil {
		return nil, err
	}
	s.Head.ETag = string(r.Bytes())
	s.PeerKey = append(s.PeerKey, r.Bytes()...)
	for range r.Count() {
		peer, err := head.DecodeNode(r.Bytes())
		if err != nil {
			return nil, err
		}
		s.Peers = append(s.Peers, peer)
	}
	meta := append([]byte(nil), r.Bytes()...)
	var keys []*entry.KeyValue
	for r.Len() > 0 && r.Err() == nil {
		var kv entry.KeyValue
		if entry.ReadVersion(r, r.Bytes(), &kv) == nil {
			r.Fail("a key has no version")
		}
		keys = append(keys, kv.Clone())
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	s.State, err = store.Load(meta, [][]*entry.KeyValue{keys})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Remove deletes the snapshot in dir, and any that was left half written.
func Remove(dir string) {
	// A snapshot that stays behind is out of date, and so will not be used.
	_ = os.Remove(filepath.Join(dir, fileName))
	_ = os.Remove(filepath.Join(dir, tempName))
}
