// Package checkpoint keeps a node's state on its own disk, so that a restart needs neither a
// sound bucket nor a long replay. docs/reference/formats/checkpoint.md has the files.
//
// A checkpoint is a base, which is a state without its large values, and a trail, which is the summaries of the
// entries since. The local log gives up an entry only once the trail has it, so the three leave no gap. Large values
// are in their own cache.
//
//  1. It is a cache. What it loads is only a candidate, until the chain of checksums leads from there to the
//     head's tip. The protocol never hears of it.
//  2. Only readiness waits for it. If it falls behind or the disk is short, the log is trimmed regardless.
//  3. Files are numbered by their line, which is a trail without a gap. A gap or a doubt begins the
//     next line, and the older files go once that has a base which the bucket has reached.
//
// With a Parallelism of 1 and no DiskTimeout, only Run and StartPreload start a goroutine, so a simulation can call the rest.
package checkpoint

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// Dir is the folder of the data directory that holds the checkpoint.
const Dir = "checkpoint"

// Options tune a Keeper. None changes an answer.
type Options struct {
	FS      wal.FS
	DataDir string
	Key     *crypt.Key // the directory's, or nil

	// The trail is extended once the log holds BatchBytes for it, and is given up beyond HoldBytes.
	// Both count an entry as it is in memory.
	BatchBytes, HoldBytes int64
	// FileBytes is the size of a file before compression. The default is 4 MiB.
	FileBytes int
	// WorkMin is the least work of a replay that is worth a new base: see file.work.
	WorkMin int64
	// YoungAge is how long a base is replaced only for a far longer trail.
	YoungAge time.Duration
	// Seed spreads the bases of a cluster's nodes over time.
	Seed uint64
	// Parallelism bounds the files that are read at once. The default is 1.
	Parallelism int
	// DiskTimeout is how long a restore waits for a file before it does without. By default it waits.
	DiskTimeout time.Duration
	// ReadBack, unless it is nil, has the files read back from time to time. It is called before each, to get past the kernel's cache.
	ReadBack func(path string)
	Logger   *slog.Logger
}

const (
	defaultFileBytes = 4 << 20
	// defaultWorkMin is replayed in about a tenth of a second.
	defaultWorkMin = 100_000
)

// A Keeper writes and reads one process's checkpoint. Step and Restore each have one caller at a time.
type Keeper struct {
	options Options
	folder  folder
	tail    tail
	preload *Preload // until Restore has taken it
	fetch   *fetch   // likewise
	writer           // is Step's

	standing

	listing sync.Mutex // guards listed
	listed  bool
	files   atomic.Pointer[[]file] // in order. After the first listing only Step changes them, and never in place
}

// New returns the keeper for a log that has just been opened. It does no I/O. preload may be nil.
func New(o Options, log wal.Contents, preload *Preload) *Keeper {
	o.FileBytes, o.WorkMin = cmp.Or(o.FileBytes, defaultFileBytes), cmp.Or(o.WorkMin, defaultWorkMin)
	o.Parallelism = max(o.Parallelism, 1)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	k := &Keeper{options: o, preload: preload, folder: folder{o.FS, filepath.Join(o.DataDir, Dir), o.Key, &wait.Disk{Timeout: o.DiskTimeout}, nil}}
	k.files.Store(new([]file))
	k.tail.holdBytes = o.HoldBytes
	k.tail.restart(log.Base)
	k.tail.push(log.Entries)
	k.gaps = k.tail.gaps
	return k
}

// list finds the files of earlier processes, unless that has been done. A failure is not taken for an empty folder, or Step would delete them.
func (k *Keeper) list() error {
	k.listing.Lock()
	defer k.listing.Unlock()
	if k.listed {
		return nil
	}
	files, err := k.folder.list()
	if k.listed = err == nil; k.listed {
		k.files.Store(&files)
	}
	return err
}

// known returns the checkpoint's files, which are none until they have been listed.
func (k *Keeper) known() []file { return *k.files.Load() }

// DiskBytes returns the size of the files, which the keeper deletes if the disk runs short.
func (k *Keeper) DiskBytes() int64 { return totalBytes(k.known()) }

// HeldBytes returns how much of the log is kept only for the checkpoint's sake.
func (k *Keeper) HeldBytes() int64 {
	k.tail.mu.Lock()
	defer k.tail.mu.Unlock()
	return k.tail.heldBytes()
}

// A Log is the local log, as the protocol writes to it.
type Log interface {
	Append(entries []*entry.Entry) error
	Replace(base entry.Position, entries []*entry.Entry) error
	Trim(through entry.Index) error
}

// Hold returns log, except that it is trimmed only of what the checkpoint has or has given up.
// Every write must go through it. It adds no I/O.
func (k *Keeper) Hold(log Log) Log { return heldLog{log, k} }

type heldLog struct {
	log    Log
	keeper *Keeper
}

func (l heldLog) Append(entries []*entry.Entry) error {
	l.keeper.tail.append(entries)
	return l.log.Append(entries)
}

func (l heldLog) Replace(base entry.Position, entries []*entry.Entry) error {
	l.keeper.tail.replace(base, entries)
	return l.log.Replace(base, entries)
}

func (l heldLog) Trim(through entry.Index) error {
	through, behind := l.keeper.tail.trim(through)
	if behind {
		l.keeper.fail(errTooSlow)
	}
	return l.log.Trim(through)
}
