package checkpoint

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// stepInterval is how often Run looks for work. Polling, unlike a wake-up, costs the log's writes nothing.
	stepInterval = 50 * time.Millisecond
	// batchInterval is how long a trickle of entries stays in the log, and how often the folder is checked.
	batchInterval = 10 * time.Second
	// restInterval follows a failure.
	restInterval = time.Minute

	// A base is due once the trail has about one part in trailShare of its work. A restart then replays for no longer than it loads.
	trailShare = 6
	// At the highest rates that would be each second, and cost more than the trail. So a base that is younger than
	// Options.YoungAge may have youngBaseFactor times as long a trail.
	youngBaseFactor = 4
	// summaryBytesPerWork makes long keys and large effects count in a trail.
	summaryBytesPerWork = 256
	// baseBytesPerWork counts the bytes that a base puts on the disk, so that one of many small values is written less often.
	baseBytesPerWork = 64
	// metaBytesPerWork is about one remembered request.
	metaBytesPerWork = 32
	// A trail with trailOverrun times the work at which a base is due is given up. That takes an outage of the
	// bucket, since a base is kept until the bucket has reached the next.
	trailOverrun = 16
	// A line that breaks gets a base after a pause of basePauses times as long as the last one took,
	// or a disk that is too slow for the log would be kept busy with bases too.
	basePauses = 4
)

var errNoRoom = errors.New("the disk has no room to spare")

// A Node is what a checkpoint is taken of.
type Node interface {
	// State returns a recent committed state, or nil before the node has restored one.
	State() *store.State
	// Flushed returns the tip of the newest head.
	Flushed() entry.Index
	// SpareBytes returns how much more of the disk the checkpoint may take. Below 0 it is deleted.
	SpareBytes() int64
	// KeepValues returns once the entries' large values are safe outside the log, as far as they can be.
	KeepValues(entries []*entry.Entry)
}

// writer is the state of Step.
type writer struct {
	gaps  uint64 // the tail's, at the last look
	line  uint64 // 0 before the first step
	draft *draft // or nil

	packer   archive.LocalPacker
	packedAt time.Time // its memory is let go after a batchInterval without use

	batchAt, checkAt, baseAt time.Time // not before
	restUntil                time.Time // is zero unless it rests
	readBack
}

// A draft is a base that is being written.
type draft struct {
	began    time.Time
	position entry.Position
	meta     []byte
	keys     []*entry.KeyValue // that are left. The state itself would be a second tree for the collector to mark
	parts    uint64            // that are done
}

// Run steps until ctx ends. It leaves the disk and its core to others at least half of the time.
func (k *Keeper) Run(ctx context.Context, n Node) {
	k.steppedAt.Store(new(time.Now()))
	_ = k.folder.fs.MakeDir(filepath.Join(k.options.DataDir, markName)) // a write meets any error again
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		began := time.Now()
		if k.Step(began, n) {
			pause = min(time.Since(began), stepInterval)
		} else {
			pause = wait.OnBeat(stepInterval)
		}
	}
}

// Step extends the trail and writes one file of a base, if those are due. It reports whether a base is unfinished.
func (k *Keeper) Step(now time.Time, n Node) (more bool) {
	k.steppedAt.Store(&now)
	if now.Sub(k.packedAt) >= batchInterval {
		k.packer = archive.LocalPacker{}
	}
	if !k.restUntil.IsZero() {
		if now.Before(k.restUntil) {
			k.makeRoom(n, n.SpareBytes() < 0)
			return false
		}
		k.restUntil = time.Time{}
		k.tail.hold(k.options.HoldBytes)
	}
	if err := k.step(now, n); err != nil {
		k.fail(err)
		k.draft, k.restUntil = nil, now.Add(restInterval)
		k.tail.hold(0)
		k.tail.doubt()
		k.makeRoom(n, errors.Is(err, errNoRoom) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
	}
	return k.draft != nil
}

// Delete removes the checkpoint of a node that has restored, and keeps none. It must not run beside Step.
func (k *Keeper) Delete(n Node) {
	k.makeRoom(n, true)
	_ = k.folder.fs.Remove(filepath.Join(k.options.DataDir, markName)) // or else the next process is only more careful
}

// makeRoom deletes the checkpoint if the disk is short, unless the node may yet restore from it.
func (k *Keeper) makeRoom(n Node, short bool) {
	if short && n.State() != nil && k.list() == nil && len(k.known()) > 0 {
		k.keepOnly(nil)
	}
}

func (k *Keeper) step(now time.Time, n Node) error {
	if err := k.list(); err != nil {
		if n.State() == nil { // its restore may yet need the entries that a failure would let go
			return nil
		}
		return err
	}
	if n.SpareBytes() < 0 {
		return errNoRoom
	}
	k.settleIfIdle(n)
	bytesMin := k.options.BatchBytes
	if !now.Before(k.batchAt) {
		bytesMin = 0
	}
	held := k.tail.held(bytesMin, n.Flushed())
	k.chooseLine(held.gaps)
	if len(held.entries) > 0 {
		k.batchAt, k.packedAt = now.Add(batchInterval), now
		if err := k.extendTrail(n, held); err != nil {
			return err
		}
	}
	state := n.State()
	k.tidy(now, n.Flushed(), state != nil)
	if k.draft == nil && state != nil && state.Position().Index >= held.start && !now.Before(k.baseAt) && k.baseDue(n.Flushed(), now) {
		k.draft = &draft{began: now, position: state.Position(), meta: state.AppendMeta(nil), keys: archive.AllKeys(state)}
	}
	if err := k.extendDraft(now, n); err != nil || state == nil {
		return err
	}
	if base, found := newestBase(k.known(), math.MaxUint64); found && base.line == k.line {
		k.based.Store(new(k.gaps))
		k.readNext(now)
	}
	return nil
}

// settleIfIdle lets go of the last flush's entries. The log is trimmed only as it is written, so they would stay in memory until the next write.
func (k *Keeper) settleIfIdle(n Node) {
	if state := n.State(); state != nil && state.Position().Index <= n.Flushed() {
		k.tail.settle([]entry.Position{state.Position()})
	}
}

// chooseLine goes on with the last process's line at first, and begins another after each gap.
func (k *Keeper) chooseLine(gaps uint64) {
	if k.line == 0 {
		k.line = max(1, lastLine(k.known()))
	}
	if gaps != k.gaps {
		k.gaps, k.line, k.draft = gaps, k.line+1, nil
	}
}

func lastLine(files []file) uint64 {
	if len(files) == 0 {
		return 0
	}
	return files[len(files)-1].line
}

// extendTrail moves entries from the tail to files.
func (k *Keeper) extendTrail(n Node, held stretch) error {
	n.KeepValues(held.entries)
	for after, rest := held.after, held.entries; len(rest) > 0; {
		f, bytes := file{kind: trailFile, line: k.line, at: after.Index}, 0
		for ; f.count < uint64(len(rest)) && bytes < k.options.FileBytes; f.count++ {
			bytes += len(rest[f.count].Summary())
			f.work += int64(max(1, len(rest[f.count].Changes)))
		}
		f.work += fileWork + int64(bytes/summaryBytesPerWork)
		if err := k.add(n, f, k.packer.PackSummaries(f.label(0), after, rest[:f.count])); err != nil {
			return err
		}
		if after, rest = rest[f.count-1].Position, rest[f.count:]; !k.tail.release(held.gaps, after) {
			return nil
		}
	}
	return nil
}

// baseDue reports whether the line lacks a base, or has so long a trail that a new one would pay.
func (k *Keeper) baseDue(flushed entry.Index, now time.Time) bool {
	base, found := newestBase(k.known(), math.MaxUint64)
	if !found || base.line != k.line {
		return true
	}
	due := k.workDue(base)
	if k.options.YoungAge > 0 && now.Before(k.baseAt.Add(k.options.YoungAge)) {
		due *= youngBaseFactor
	}
	return base.at <= flushed && k.trailWork(base) >= due
}

func (k *Keeper) trailWork(base file) (work int64) {
	for _, f := range k.known() {
		if f.follows(base) {
			work += f.work
		}
	}
	return work
}

// workDue differs by a fifth either way from node to node, which would otherwise all write at once.
func (k *Keeper) workDue(base file) int64 {
	work := totalWork(filter(k.known(), func(f file) bool { return f.isOf(base) }))
	spread := 0.8 + 0.4*rand.New(rand.NewPCG(k.options.Seed, uint64(base.at))).Float64()
	return int64(spread * float64(max(work/trailShare, k.options.WorkMin)))
}

// extendDraft writes the next file of the base that is being written, if there is one.
func (k *Keeper) extendDraft(now time.Time, n Node) error {
	d := k.draft
	if d == nil {
		return nil
	}
	f := file{kind: keysFile, line: k.line, at: d.position.Index, count: d.parts}
	if len(d.keys) > 0 {
		keys := takeKeys(d.keys, k.options.FileBytes)
		sections := k.packer.PackKeys(f.label(d.position.Checksum), keys)
		f.work, d.keys, d.parts = int64(len(keys)+len(sections)/baseBytesPerWork), d.keys[len(keys):], d.parts+1
		k.packedAt = now
		clear(keys)
		return k.add(n, f, sections)
	}
	f.kind, f.work = metaFile, int64(len(d.meta)/metaBytesPerWork)
	if err := k.add(n, f, archive.PackBytes(f.label(0), append(entry.AppendPosition(nil, d.position), d.meta...))); err != nil {
		return err
	}
	took := now.Sub(d.began)
	k.options.Logger.Debug("wrote a checkpoint", "at", d.position, "files", d.parts+1, "took", took.Round(time.Millisecond))
	k.failure.Store(nil)
	k.draft, k.baseAt = nil, now.Add(min(basePauses*took, restInterval))
	return nil
}

// takeKeys returns the first keys that come to about bytesMax, and at least one.
func takeKeys(keys []*entry.KeyValue, bytesMax int) []*entry.KeyValue {
	const versionBytes = 24
	var bytes int
	for i, kv := range keys {
		if bytes += len(kv.Key) + versionBytes; !kv.Value.Large() {
			bytes += kv.Value.Len()
		}
		if bytes >= bytesMax {
			return keys[:i+1]
		}
	}
	return keys
}

func (k *Keeper) add(n Node, f file, sections []byte) error {
	if n.SpareBytes() < int64(len(sections)) {
		return errNoRoom
	}
	f, err := k.folder.write(f, sections)
	if err != nil {
		return err
	}
	// An earlier process may have written the same.
	files := append(filter(k.known(), func(old file) bool { return compareFiles(old, f) != 0 }), f)
	slices.SortFunc(files, compareFiles)
	k.files.Store(&files)
	return nil
}

// tidy deletes the files that no restart would use, and notices those that have vanished.
func (k *Keeper) tidy(now time.Time, flushed entry.Index, restored bool) {
	files := k.known()
	usable, anyUsable := newestBase(files, flushed)
	newest, _ := newestBase(files, math.MaxUint64)
	if workMax := trailOverrun * max(k.workDue(usable), k.workDue(newest), k.options.WorkMin+fileWork); k.trailWork(usable) > workMax {
		k.cutTrail(usable, flushed, workMax/2)
		return
	}
	if !restored { // it may be reading them
		return
	}
	needed := filter(files, func(f file) bool {
		switch {
		case f.kind == trailFile:
			return f.follows(usable) && (anyUsable || f.line == k.line)
		case k.draft != nil && f.isOf(file{line: k.line, at: k.draft.position.Index}):
			return true
		}
		return anyUsable && f.isOf(usable) || newest.line == k.line && f.isOf(newest)
	})
	if len(needed) < len(files) || !now.Before(k.checkAt) {
		k.checkAt = now.Add(batchInterval)
		k.keepOnly(needed)
	}
}

// cutTrail begins another line. It keeps a base and, unless that is over workMax, its trail as far as the tip.
// The backlog leads on from there, so a restore still needs no object.
func (k *Keeper) cutTrail(base file, flushed entry.Index, workMax int64) {
	toTip := func(f file) bool { return f.follows(base) && f.at < flushed }
	isShort := totalWork(filter(k.known(), toTip)) <= workMax
	k.keepOnly(filter(k.known(), func(f file) bool { return f.isOf(base) || isShort && toTip(f) }))
	k.draft = nil
	k.tail.doubt()
}

// keepOnly deletes all other files. If one of these has vanished, it begins another line.
func (k *Keeper) keepOnly(files []file) {
	present := k.folder.keepOnly(files)
	if k.files.Store(&present); len(present) < len(files) {
		k.options.Logger.Warn("files of the checkpoint have vanished, so another will be written")
		k.tail.doubt()
	}
}
