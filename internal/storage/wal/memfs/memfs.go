// Package memfs is a file system in memory for testing package wal. It loses
// and tears what was not synced, fails on demand, and is deterministic.
package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// sectorBytes is how much a disk writes atomically.
const sectorBytes = 512

// blockBytes is how much space a file system gives out at a time.
const blockBytes = 4096

// An FS is a wal.FS. Make one with New.
type FS struct {
	mu       sync.Mutex       // guards everything, the files included
	names    map[string]*file // as a running process sees them
	durable  map[string]*file // as of the last SyncDir
	changes  []change         // to the names since then
	locked   map[string]bool
	process  int // counts Kill and Crash; what an earlier process opened is dead
	inject   func(op, path string) error
	capacity int // in blocks; 0 is no limit
}

// A change atomically removes one name and adds another. Either may be empty.
type change struct {
	remove, add string
	file        *file
}

func (c change) apply(names map[string]*file) {
	delete(names, c.remove)
	if c.add != "" {
		names[c.add] = c.file
	}
}

type file struct {
	content          // as of the last Sync
	pending  []write // since then
	liveSize int
	blocks   int // that it occupies: all up to the last byte written, and none for a sparse end
}

func blocksFor(bytes int) int { return (bytes + blockBytes - 1) / blockBytes }

// Content is data followed by zeros up to size, so that sparse files are cheap.
type content struct {
	data []byte
	size int
}

type write struct {
	at   int
	data []byte
}

func (c *content) write(w write) {
	if end := w.at + len(w.data); end > len(c.data) {
		c.data = append(c.data, make([]byte, end-len(c.data))...)
	}
	copy(c.data[w.at:], w.data)
}

func (c *content) resize(size int) { c.data, c.size = c.data[:min(size, len(c.data))], size }

func (f *file) sync() {
	for _, w := range f.pending {
		f.write(w)
	}
	f.pending = nil
	f.resize(f.liveSize)
	f.blocks = blocksFor(len(f.data))
}

func (f *file) read() []byte {
	live := content{data: make([]byte, f.liveSize)}
	copy(live.data, f.data)
	for _, w := range f.pending {
		live.write(w)
	}
	return live.data[:f.liveSize]
}

// crash keeps none, all, or a random scattering of the unsynced sectors.
func (f *file) crash(r *rand.Rand) {
	keep := [...]float64{0, 0.5, 0.9, 1}[r.IntN(4)]
	for _, w := range f.pending {
		for at := 0; at < len(w.data); at += sectorBytes {
			if r.Float64() < keep {
				f.write(write{w.at + at, w.data[at:min(at+sectorBytes, len(w.data))]})
			}
		}
	}
	if r.Float64() >= keep {
		f.liveSize = f.size
	}
	f.pending = nil
	f.sync()
}

// New returns an empty file system.
func New() *FS {
	return &FS{names: map[string]*file{}, durable: map[string]*file{}, locked: map[string]bool{}}
}

// Inject has every later operation ask fault first, and fail with its error if
// it returns one. Op is the method's name. A failed WriteAt writes half of its
// bytes, and a failed Sync leaves them unsynced. Nil removes the faults.
func (m *FS) Inject(fault func(op, path string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inject = fault
}

// SetCapacity bounds the space that all files take together. A write that needs
// more takes what is left, and fails with ENOSPC. Zero removes the bound.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = blocksFor(int(bytes))
}

// UsedBytes returns the space that all files take.
func (m *FS) UsedBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(m.usedBlocks()) * blockBytes
}

func (m *FS) usedBlocks() (blocks int) {
	for _, f := range m.names {
		blocks += f.blocks
	}
	return blocks
}

// Kill ends the process: locks and open files are gone, but unsynced data stays
// until a Crash.
func (m *FS) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.process++
	clear(m.locked)
}

// Crash cuts the power: it is Kill, and of the unsynced sectors and changes of
// name, any subset may survive.
func (m *FS) Crash(r *rand.Rand) {
	m.Kill()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.changes {
		if r.IntN(2) == 0 {
			c.apply(m.durable)
		}
	}
	m.names, m.changes = maps.Clone(m.durable), nil
	for _, path := range slices.Sorted(maps.Keys(m.names)) {
		m.names[path].crash(r)
	}
}

// Clone returns a separate disk with the files as they now read, as a backup would.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := New()
	for path, f := range m.names {
		clone.WriteFile(path, f.read())
	}
	return clone
}

// WriteFile durably sets a file's contents. It is how a test does damage.
func (m *FS) WriteFile(path string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &file{content: content{bytes.Clone(data), len(data)}, liveSize: len(data), blocks: blocksFor(len(data))}
	m.names[path], m.durable[path] = f, f
}

// do runs an operation under the lock, unless a fault is injected.
func (m *FS) do(op, path string, run func() error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inject != nil {
		err = m.inject(op, path)
	}
	if err == nil {
		err = run()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

// with is do for an operation on a file that must exist.
func (m *FS) with(op, path string, run func(*file)) error {
	return m.do(op, path, func() error {
		if m.names[path] == nil {
			return fs.ErrNotExist
		}
		run(m.names[path])
		return nil
	})
}

func (m *FS) change(c change) {
	c.apply(m.names)
	m.changes = append(m.changes, c)
}

type closer func()

func (c closer) Close() error { c(); return nil }

// Lock implements wal.FS.
func (m *FS) Lock(dir string) (unlock io.Closer, err error) {
	err = m.do("Lock", dir, func() error {
		if m.locked[dir] {
			return wal.ErrInUse
		}
		m.locked[dir] = true
		process := m.process
		unlock = closer(func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			if process == m.process {
				delete(m.locked, dir)
			}
		})
		return nil
	})
	return unlock, err
}

// List implements wal.FS.
func (m *FS) List(dir string) (names []string, err error) {
	err = m.do("List", dir, func() error {
		for path := range m.names {
			if filepath.Dir(path) == filepath.Clean(dir) {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// ReadFile implements wal.FS.
func (m *FS) ReadFile(path string) (data []byte, err error) {
	err = m.with("ReadFile", path, func(f *file) { data = f.read() })
	return data, err
}

// ReadRange implements wal.FS.
func (m *FS) ReadRange(path string, offset, bytes int64) ([]byte, error) {
	data, err := m.ReadFile(path)
	size := int64(len(data))
	return data[min(offset, size):min(offset+bytes, size)], err
}

// MakeDir implements wal.FS. Every directory exists already.
func (m *FS) MakeDir(string) error { return nil }

// Open implements wal.FS.
func (m *FS) Open(path string, create bool) (h wal.File, err error) {
	open := func(f *file) { h = handle{m, f, path, m.process} }
	if !create {
		err = m.with("Open", path, open)
		return h, err
	}
	err = m.do("Open", path, func() error {
		m.change(change{add: path, file: new(file)})
		open(m.names[path])
		return nil
	})
	return h, err
}

// Rename implements wal.FS.
func (m *FS) Rename(from, to string) error {
	return m.with("Rename", from, func(f *file) { m.change(change{from, to, f}) })
}

// Remove implements wal.FS.
func (m *FS) Remove(path string) error {
	return m.with("Remove", path, func(*file) { m.change(change{remove: path}) })
}

// SyncDir implements wal.FS. It syncs every directory.
func (m *FS) SyncDir(dir string) error {
	return m.do("SyncDir", dir, func() error {
		m.durable, m.changes = maps.Clone(m.names), nil
		return nil
	})
}

// FreeBytes implements wal.FS.
func (m *FS) FreeBytes(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.capacity == 0 {
		return math.MaxInt64, nil
	}
	return int64(max(0, m.capacity-m.usedBlocks())) * blockBytes, nil
}

type handle struct {
	fs      *FS
	file    *file
	path    string
	process int
}

func (h handle) do(op string, run func()) error {
	return h.fs.do(op, h.path, func() error {
		if h.process != h.fs.process {
			return fs.ErrClosed
		}
		run()
		return nil
	})
}

func (h handle) WriteBehind(b []byte, at int64) error {
	_, err := h.WriteAt(b, at)
	return err
}

func (h handle) WriteAt(b []byte, at int64) (int, error) {
	err := h.do("WriteAt", func() {})
	if err != nil {
		b = b[:len(b)/2]
	}
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	if h.process != h.fs.process {
		return 0, err
	}
	if h.fs.capacity > 0 {
		limit := (h.file.blocks + max(0, h.fs.capacity-h.fs.usedBlocks())) * blockBytes
		if room := max(0, limit-int(at)); len(b) > room {
			b, err = b[:room], &fs.PathError{Op: "WriteAt", Path: h.path, Err: syscall.ENOSPC}
		}
	}
	if len(b) == 0 {
		return 0, err
	}
	h.file.blocks = max(h.file.blocks, blocksFor(int(at)+len(b)))
	h.file.pending = append(h.file.pending, write{int(at), bytes.Clone(b)})
	h.file.liveSize = max(h.file.liveSize, int(at)+len(b))
	return len(b), err
}

func (h handle) Truncate(size int64) error {
	return h.do("Truncate", func() {
		h.file.liveSize, h.file.blocks = int(size), min(h.file.blocks, blocksFor(int(size)))
	})
}

func (h handle) Sync() error { return h.do("Sync", h.file.sync) }
func (handle) Close() error  { return nil }
