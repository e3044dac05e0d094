package etcdsnap

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

const (
	// tempBlockBytes are encrypted at a time. Most of bbolt's pages are that large, and they are read in no order.
	tempBlockBytes = 4096
	// tempBlocksMax are read or written in one system call.
	tempBlocksMax = 256
)

// A tempFile is written once, and then read anywhere. It has no name, and so cannot be left behind.
type tempFile struct {
	file *os.File
	key  *crypt.Key // which is only in memory, or nil
	size int64      // of what it holds
}

// newTempFile makes one in $TMPDIR.
func newTempFile(key *crypt.Key) (*tempFile, error) {
	f, err := os.CreateTemp("", "cairn-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		f.Close()
		return nil, err
	}
	return &tempFile{file: f, key: key}, nil
}

func blockContext(offset int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(offset)) }

// fill copies all of r.
func (t *tempFile) fill(r io.Reader) error {
	var plain bytes.Buffer
	var pieces []byte
	for more := true; more; plain.Reset() {
		_, err := io.CopyN(&plain, r, tempBlockBytes*tempBlocksMax)
		if more, pieces = err == nil, pieces[:0]; !more && err != io.EOF {
			return err
		}
		for block := range slices.Chunk(plain.Bytes(), tempBlockBytes) {
			pieces = t.key.Encrypt(append(pieces, block...), len(pieces), blockContext(t.size))
			t.size += int64(len(block))
		}
		if _, err := t.file.Write(pieces); err != nil {
			return err
		}
	}
	return nil
}

// ReadAt must stay within t's size, as an io.SectionReader's calls do.
func (t *tempFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	pieceBytes := int64(tempBlockBytes + t.key.Overhead())
	for n < len(p) {
		at := (offset + int64(n)) / tempBlockBytes * tempBlockBytes
		blocks := min((offset+int64(len(p))-at+tempBlockBytes-1)/tempBlockBytes, tempBlocksMax)
		pieces := make([]byte, min(blocks*tempBlockBytes, t.size-at)+blocks*int64(t.key.Overhead()))
		if _, err := t.file.ReadAt(pieces, at/tempBlockBytes*pieceBytes); err != nil {
			return n, err
		}
		for piece := range slices.Chunk(pieces, int(pieceBytes)) {
			block, err := t.key.Decrypt(piece, blockContext(at))
			if err != nil {
				return n, fmt.Errorf("the temporary file: %w", err)
			}
			n += copy(p[n:], block[offset+int64(n)-at:])
			at += tempBlockBytes
		}
	}
	return n, nil
}
