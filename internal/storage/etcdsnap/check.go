package etcdsnap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// Without its hash, a file is known to be whole only as far as it agrees with itself.

// pageHeaderBytes come before the content of each of bbolt's pages.
const pageHeaderBytes = 16

// A header is the content of each of a database's first two pages.
type header struct {
	Magic, Version, PageBytes, Flags             uint32
	Root, Sequence, Freelist, Pages, Transaction uint64
	Checksum                                     uint64 // FNV-1a of the above
}

// readHeader returns the newer header. It fails unless both are sound, and size bytes hold every page that they count.
func readHeader(f io.ReaderAt, size int64) (newer header, _ error) {
	var offset int64
	for range 2 {
		var h header
		raw := make([]byte, binary.Size(h))
		if _, err := f.ReadAt(raw, offset+pageHeaderBytes); err == io.EOF {
			return h, fmt.Errorf("%w: it is cut short, at %d bytes", codec.ErrCorrupt, size)
		} else if err != nil {
			return h, err
		}
		_, _ = binary.Decode(raw, binary.LittleEndian, &h) // raw has the right size
		sum := fnv.New64a()
		sum.Write(raw[:len(raw)-8])
		offset = int64(h.PageBytes)
		switch {
		case sum.Sum64() != h.Checksum || offset == 0:
			return h, fmt.Errorf("%w: one of the database's two headers is damaged", codec.ErrCorrupt)
		case h.Magic != headerMagic || h.Version != headerVersion:
			return h, errors.New("it is not etcd's database")
		case uint64(size/offset) < h.Pages:
			return h, fmt.Errorf("%w: it is cut short, at %d bytes of %d", codec.ErrCorrupt, size, h.Pages*uint64(offset))
		case size%offset != 0:
			return h, fmt.Errorf("%w: it is cut short or has been added to, since it ends inside a page", codec.ErrCorrupt)
		case h.Transaction >= newer.Transaction:
			newer = h
		}
	}
	return newer, nil
}

// checkVersion fails unless etcd can have stored kv at that revision.
func checkVersion(kv *mvccpb.KeyValue, revision int64, deletion bool) error {
	var sound bool
	switch {
	case deletion:
		sound = len(kv.Key) > 0
	case len(kv.Key) == 0: // which is how `etcdutl snapshot restore` bumps the revision
		sound = len(kv.Value) == 0 && kv.Version == 0
	default:
		sound = kv.ModRevision == revision && 0 < kv.CreateRevision && kv.CreateRevision <= revision && kv.Version > 0
	}
	if !sound || len(kv.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("%w: the key at revision %d is damaged", codec.ErrCorrupt, revision)
	}
	return nil
}
