package checkpoint

import (
	"errors"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const (
	dataDir    = "/data"
	batchBytes = 4 << 10
	holdBytes  = 256 << 10
)

var (
	folderPath  = filepath.Join(dataDir, Dir)
	errNoObject = errors.New("the restore has read an object")
)

// A rig is a follower: a log and a checkpoint on one disk, and a leader's history to follow.
type rig struct {
	*archivetest.Leader
	disk   *memfs.FS
	keys   *crypt.Ring
	log    *wal.Log
	keeper *Keeper

	logged   entry.Index
	restored bool
	spare    int64
	now      time.Time
	kept     map[entry.Position]bool // the entries whose values were asked to be kept
}

func newLeader(t testing.TB) *archivetest.Leader {
	return archivetest.NewLeader(t, archivetest.Small, archive.Policy{Retention: time.Hour, RestorePeriod: time.Hour})
}

func newRig(t testing.TB, keys *crypt.Ring) *rig {
	r := &rig{Leader: newLeader(t), disk: memfs.New(), keys: keys, spare: math.MaxInt64, now: archivetest.Birth, kept: map[entry.Position]bool{}}
	r.Flush()
	r.restart()
	return r
}

func (r *rig) State() *store.State {
	if !r.restored {
		return nil
	}
	return r.Leader.State()
}

func (r *rig) Flushed() entry.Index { return r.Latest.Tip.Index }
func (r *rig) SpareBytes() int64    { return r.spare }

func (r *rig) KeepValues(entries []*entry.Entry) {
	for _, e := range entries {
		r.kept[e.Position] = true
	}
}

// open kills the process, and starts another that has yet to restore.
func (r *rig) open() wal.Contents {
	r.disk.Inject(nil)
	r.disk.Kill()
	log, found, err := wal.Open(r.disk, dataDir, wal.Options{Cluster: 1, Node: "a", Incarnation: 1, SegmentBytes: 4 << 10, Keys: r.keys})
	if err != nil || found.Damage != nil {
		r.T.Fatal(err, found.Damage)
	}
	r.log, r.restored = log, false
	r.keeper = New(Options{
		FS: r.disk, DataDir: dataDir, Key: log.Key(), Parallelism: 4,
		BatchBytes: batchBytes, HoldBytes: holdBytes, FileBytes: 500, WorkMin: 10 * fileWork, ReadBack: func(string) {},
	}, found, nil)
	return found
}

// restart requires the state at the tip, and reports whether that took no object but the head.
func (r *rig) restart() (alone bool) {
	r.T.Helper()
	found := r.open()
	if r.Random.IntN(2) == 0 {
		r.keeper.preload = StartPreload(r.keeper.options, entry.Index(r.Random.IntN(int(r.Flushed())+5)))
	}
	var readObject atomic.Bool
	r.Bucket.Intercept(func(_, name string) error {
		readObject.CompareAndSwap(false, name != "head")
		return nil
	})
	defer r.Bucket.Intercept(nil)
	state, v, err := r.keeper.Restore(r.Ctx, r.Reader(), r.Latest.Manifest, nil)
	r.must(err)
	r.WantState(state, v.Tip.Index)
	// As the protocol does, it keeps the log if that passes through the tip.
	if _, holdsTip := (stretch{after: found.Base, entries: found.Entries}).from(v.Tip); !holdsTip {
		r.must(r.keeper.Hold(r.log).Replace(v.Tip, nil))
	}
	r.logged, r.restored = v.Tip.Index, true
	return !readObject.Load()
}

func (r *rig) must(err error) {
	if r.T.Helper(); err != nil {
		r.T.Fatal(err)
	}
}

// follow logs the leader's new entries, and trims what is flushed.
func (r *rig) follow() {
	log := r.keeper.Hold(r.log)
	for _, record := range r.Records[r.logged:] {
		r.must(log.Append([]*entry.Entry{record.Entry}))
		r.logged = record.Index
	}
	r.must(log.Trim(r.Flushed()))
	r.must(r.log.Prepare())
}

func (r *rig) step() (more bool) {
	r.now = r.now.Add(stepInterval)
	return r.keeper.Step(r.now, r)
}

// round makes some writes, which are flushed, and takes one step.
func (r *rig) round() {
	for range 1 + r.Random.IntN(8) {
		r.Write()
	}
	r.follow()
	r.Flush()
	r.step()
}

// settle runs until any base that was due is complete and flushed.
func (r *rig) settle(rounds int) {
	for range rounds {
		r.round()
	}
	for r.step() {
	}
	r.round()
}

func (r *rig) names(extension kind) (names []string) {
	all, _ := r.disk.List(folderPath)
	for _, name := range all {
		if strings.HasSuffix(name, string(extension)) {
			names = append(names, name)
		}
	}
	return names
}

func (r *rig) contents(name string) []byte {
	return archivetest.Must(r.disk.ReadFile(filepath.Join(folderPath, name)))
}

// failFolder has every operation on the checkpoint's files fail, after so many.
func (r *rig) failFolder(after int, err error) {
	r.disk.Inject(func(_, path string) error {
		if !strings.HasPrefix(path, folderPath) {
			return nil
		}
		if after--; after < 0 {
			return err
		}
		return nil
	})
}

// wantHealed requires that the checkpoint soon stands alone again, and holds nothing else.
func (r *rig) wantHealed() {
	r.T.Helper()
	r.now = r.now.Add(restInterval)
	r.settle(3)
	if bytes, files := r.keeper.DiskBytes(), archivetest.Must(r.keeper.folder.list()); bytes != totalBytes(files) || len(files) != len(r.names("")) {
		r.T.Fatalf("it counts %d bytes, and has %v", bytes, r.names(""))
	}
	if !r.restart() {
		r.T.Fatalf("%v, though the disk has %v", errNoObject, r.names(""))
	}
}

// A hungFS reads no file until back is closed.
type hungFS struct {
	wal.FS
	back chan struct{}
}

func (fs hungFS) ReadFile(path string) ([]byte, error) {
	<-fs.back
	return fs.FS.ReadFile(path)
}
