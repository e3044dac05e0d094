package archive

import (
	"context"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// Most tests are outside the package, since their fixture imports it. This is what they need from inside.

func (a *Archive) Tune() *Options            { return &a.opts }
func (a *Archive) SetBucket(b bucket.Bucket) { a.bucket = b }
func (a *Archive) ForgetTables()             { a.tables = newLRU[string, *table](a.opts.tablesBytes()) }
func (a *Archive) Harm() damageSet           { return a.damage.harm }
func (k *Maintainer) Policy() Policy         { return k.policy }

func (a *Archive) IndexTable(ctx context.Context, x head.Index) (*table, error) {
	return a.table(ctx, source{index: x})
}

func (a *Archive) IndexKeys(ctx context.Context, x head.Index) (keyList, error) {
	return a.keys(ctx, source{index: x})
}

const AttemptsMax = attemptsMax
const CheckInterval = checkInterval
const DiskBlockBytes = diskBlockBytes
const EarlierVersion = earlierVersion
const FlushLagMax = flushLagMax
const FormatVersion = formatVersion
const InlineIdleMax = inlineIdleMax
const ObjectsPerRound = objectsPerRound
const RebuildPause = rebuildPause
const RunBytesMin = runBytesMin
const SectionHeaderBytes = sectionHeaderBytes
const SnapshotRest = snapshotRest
const TrailerBytes = trailerBytes

func (a *Archive) Indexes(ctx context.Context, m head.Manifest) ([]head.Index, error) {
	return a.indexes(ctx, m)
}
func (a *Archive) LiveObjects(ctx context.Context, m head.Manifest) (map[string]int64, error) {
	return a.liveObjects(ctx, m)
}
func (a *Archive) NewSnapshotWriter(state *store.State, load Loader, cluster uint64, epoch entry.Epoch, serial uint64) *snapshotWriter {
	return a.newSnapshotWriter(snapshotOf(state, cluster, epoch, serial), state, load)
}
func (a *Archive) PreludeFor(ctx context.Context, m head.Manifest, s head.Snapshot) (p head.Prelude, ok bool, err error) {
	return a.preludeFor(ctx, m, s)
}
func (a *Archive) WholePrelude(ctx context.Context, p head.Prelude) (head.Manifest, error) {
	return a.wholePrelude(ctx, p)
}
func (a *Archive) WriteIndex(ctx context.Context, m head.Manifest, epoch entry.Epoch, serial uint64) (head.Index, error) {
	m, err := a.fold(ctx, m, epoch, func() uint64 { serial++; return serial - 1 })
	return m.Index, err
}
func (k *Maintainer) Compact(ctx context.Context) error { return k.compact(ctx) }
func (k *Maintainer) NextSerial() uint64                { return k.nextSerial() }
func (o *Options) DecodeAhead() int                     { return o.decodeAhead() }
func (s section) Unpack(buf []byte) ([]byte, error)     { return s.unpack(buf) }
func (w *snapshotWriter) Keys() []*entry.KeyValue       { return w.keys }
func (w *snapshotWriter) Write(ctx context.Context, bytes int64) (done bool, err error) {
	return w.write(ctx, bytes)
}

type DamageSet = damageSet
type KeyList = keyList

var AppendSection = appendSection
var KeysOf = keysOf
var MergeKeys = mergeKeys
var NewestSnapshot = head.Manifest.NewestSnapshot
var SectionChecksum = sectionChecksum
var SplitSections = splitSections
var IsDescription = isDescription

func (a *Archive) PutOnce(ctx context.Context, name string, data []byte) error {
	return a.put(ctx, name, data)
}
func (a *Archive) ListEncrypted(ctx context.Context, cluster uint64) ([]bucket.Object, error) {
	return a.listEncrypted(ctx, cluster)
}

func (a *Archive) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return a.putObject(ctx, name, data, bucket.Condition{Absent: true})
}

// PackFlat makes a chunk as formats 10 and 11 did.
func (a *Archive) PackFlat(cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) (head.Chunk, []byte) {
	var p packer
	c := p.packLike(a.opts.Keys, head.Chunk{Cluster: cluster, Epoch: epoch, After: after}, records, a.opts.BlockBytes).chunks[0].Chunk
	return c, p.object
}
func (k *Maintainer) ListAgain() { k.listed = false }

// ReachRevision is RestoreAt for a manifest that the head may no longer have.
func (a *Archive) ReachRevision(ctx context.Context, m head.Manifest, revision int64) (*store.State, error) {
	r := restorer{Archive: a, stop: RestorePoint{Revision: revision}}
	err := r.reach(ctx, m)
	return r.state, err
}
