package etcdsnap

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// Backup jobs compress snapshots, and k3s and RKE zip them, at times with other files.
// A file is known by its first bytes, and never by its name.

// A kind is what a file is, in words that follow "it is".
type kind string

const (
	databaseKind kind = "a database"
	zipKind      kind = "a zip archive"
	tarKind      kind = "a tar archive"
	gzipKind     kind = "compressed with gzip"
	zstdKind     kind = "compressed with zstd"
	bzip2Kind    kind = "compressed with bzip2"
	cairnKind    kind = "encrypted by Cairn"
)

var signatures = []struct {
	offset int
	magic  string
	kind   kind
}{
	{pageHeaderBytes, "\xed\xda\x0c\xed", databaseKind},
	{0, "PK\x03\x04", zipKind},
	{0, "PK\x05\x06", zipKind},
	{0, "\x1f\x8b", gzipKind},
	{0, "\x28\xb5\x2f\xfd", zstdKind},
	{0, "\x50\x2a\x4d\x18", zstdKind}, // as pzstd begins
	{0, "BZh", bzip2Kind},
	{0, crypt.StreamMagic, cairnKind},
	{257, "ustar", tarKind},
	{0, "\xfd7zXZ\x00", "compressed with xz, which you must unpack first"},
	{0, "\x04\x22\x4d\x18", "compressed with lz4, which you must unpack first"},
	{0, "7z\xbc\xaf\x27\x1c", "a 7-Zip archive, which you must unpack first"},
	{0, "age-encryption.org/", "encrypted with age, which you must decrypt first"},
	{0, "Salted__", "encrypted with openssl, which you must decrypt first"},
	{0, "SQLite format 3\x00", "an SQLite database, such as k3s keeps when it does not use etcd"},
	{8, "\x08\x04\x10", "one of etcd's write-ahead logs: the database is member/snap/db"},
}

const (
	// sniffBytes are enough to tell a file's kind.
	sniffBytes = 512
	// layersMax allows for a compressed archive of compressed files, and ends one that holds itself.
	layersMax = 4
	// zstdWindowMax is that of `zstd --long=31`, the largest that the tool makes.
	zstdWindowMax = 1 << 31
	// zipEncrypted is a flag of a zip's member.
	zipEncrypted = 1
)

func kindOf(start []byte) kind {
	for _, s := range signatures {
		if len(start) > s.offset && bytes.HasPrefix(start[s.offset:], []byte(s.magic)) {
			return s.kind
		}
	}
	switch media, _, _ := strings.Cut(http.DetectContentType(start), ";"); {
	case len(start) == 0:
		return "empty"
	case media == "application/octet-stream":
		return "of no known kind, or damaged at its start"
	default:
		return kind("of the type " + media)
	}
}

// An unpacker finds the one database in a file.
type unpacker struct {
	ctx      context.Context
	keys     *crypt.Ring
	scratch  []*tempFile
	database *io.SectionReader
	name     string   // of the database
	passedBy []string // what the first few other files are
}

// find returns the database that f is or holds. It is valid until close.
func (u *unpacker) find(f *os.File) (*io.SectionReader, error) {
	info, err := f.Stat()
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, errors.New("it is a directory: name a snapshot file or, with --allow-no-hash, the member/snap/db of a stopped etcd")
	case errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK): // as bbolt locks it
		return nil, errors.New("it is in use: stop etcd, or save a snapshot")
	case info.Mode().IsRegular():
		err = u.visit("it", io.NewSectionReader(f, 0, info.Size()), 0)
	default: // a pipe can be read only once
		err = u.visit("it", bufio.NewReader(f), 0)
	}
	if err == nil && u.database == nil {
		err = fmt.Errorf("there is no etcd snapshot here: %s", strings.Join(u.passedBy, "; "))
	}
	return u.database, err
}

func (u *unpacker) visit(name string, source io.Reader, layer int) error {
	r := bufio.NewReader(interruptible{u.ctx, source})
	start, err := r.Peek(sniffBytes)
	if err == io.EOF {
		err = nil // it is only short
	} else if err != nil {
		return err
	}
	k := kindOf(start)
	if len(u.passedBy) < 8 {
		u.passedBy = append(u.passedBy, fmt.Sprint(name, " is ", k))
	}
	if layer > layersMax {
		return errors.New("it is packed too many times over")
	}
	if k == databaseKind && u.database != nil {
		return fmt.Errorf("both %s and %s are databases: unpack it, and name the one that you want", u.name, name)
	}
	file, _ := source.(*io.SectionReader)
	if file == nil && (k == databaseKind || k == zipKind) {
		if file, err = u.spool(r); err != nil {
			return err
		}
	}
	switch k {
	case databaseKind:
		u.database, u.name = file, name
	case zipKind:
		err = u.visitZip(file, layer+1)
	case tarKind:
		err = u.visitTar(r, layer+1)
	case gzipKind, zstdKind, bzip2Kind, cairnKind:
		err = u.visitCompressed(k, r, layer+1)
	}
	if err != nil {
		return fmt.Errorf("%s is %s, and cannot be unpacked: %w", name, k, err)
	}
	return nil
}

func (u *unpacker) visitCompressed(k kind, packed io.Reader, layer int) (err error) {
	var r io.Reader
	switch k {
	case gzipKind:
		if r, err = gzip.NewReader(packed); err != nil {
			return err
		}
	case cairnKind:
		if r, err = u.keys.Reader(packed); err != nil {
			return err
		}
	case bzip2Kind:
		r = bzip2.NewReader(packed)
	case zstdKind:
		decoder, err := zstd.NewReader(packed, zstd.WithDecoderMaxWindow(zstdWindowMax))
		if err != nil {
			return err
		}
		defer decoder.Close()
		r = decoder
	}
	if err := u.visit("its content", r, layer); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, interruptible{u.ctx, r}) // the checksum is at the end
	return err
}

func (u *unpacker) visitTar(r io.Reader, layer int) error {
	for members := tar.NewReader(r); ; {
		member, err := members.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil && member.FileInfo().Mode().IsRegular() {
			err = u.visit(fmt.Sprintf("%q", member.Name), members, layer)
		}
		if err != nil {
			return err
		}
	}
}

func (u *unpacker) visitZip(f *io.SectionReader, layer int) error {
	members, err := zip.NewReader(f, f.Size())
	if err != nil {
		return fmt.Errorf("it is cut short or damaged: %w", err)
	}
	for _, member := range members.File {
		if member.Mode().IsDir() {
			continue
		}
		if member.Flags&zipEncrypted != 0 {
			return errors.New("it has a password, so you must unpack it first")
		}
		r, err := member.Open()
		if err == nil {
			err = cmp.Or(u.visit(fmt.Sprintf("%q", member.Name), r, layer), r.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// spool copies r to a temporary file, which is encrypted if the cluster is.
func (u *unpacker) spool(r io.Reader) (*io.SectionReader, error) {
	t, err := newTempFile(u.keys.NewKey())
	if err != nil {
		return nil, err
	}
	u.scratch = append(u.scratch, t)
	err = t.fill(r)
	return io.NewSectionReader(t, 0, t.size), err
}

func (u *unpacker) close() {
	for _, t := range u.scratch {
		t.file.Close()
	}
}

// An interruptible reader fails once its context has ended.
type interruptible struct {
	ctx context.Context
	r   io.Reader
}

func (i interruptible) Read(p []byte) (int, error) {
	if err := i.ctx.Err(); err != nil {
		return 0, err
	}
	return i.r.Read(p)
}
