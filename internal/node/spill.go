package node

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/loan"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// diskReserveBytes is what the backlog leaves free, beside room for the local log. It is
	// more than the caches leave, so that they need give up nothing while the bucket is away.
	diskReserveBytes = 256 * mib
	// growthChunks are about half a minute of a busy cluster's spill.
	growthChunks = 64
	// spillValuesTimeout is how long a spilled chunk waits for the values that its records replaced. It is
	// long, since only the bucket would have one that it left out. A disk that says nothing is given up sooner.
	spillValuesTimeout = 10 * time.Second
)

func (e *env) SpillChunks(after entry.Position, chunks [][]entry.Record, done func([]head.Chunk, error)) {
	startRequest(e, done, func(context.Context) ([]head.Chunk, error) {
		return e.archive.SpillChunks(e.peers.Cluster, after, chunks, func(records []entry.Record, pack func([]entry.Record)) {
			e.withPrevious(math.MaxInt, records, spillValuesTimeout, pack)
		})
	})
}

func (e *env) CopySpilled(from string, after entry.Position, done func([]head.Chunk, bool, error)) func() {
	ctx, cancel := context.WithCancel(e.running)
	var more bool
	startRequest(e, func(copied []head.Chunk, err error) { done(copied, more, err) }, func(context.Context) (copied []head.Chunk, err error) {
		defer cancel()
		copied, more, err = loan.CopyBacklog(ctx, e.archive, e.peers.Cluster, after, (*member)(e).askLender(from))
		return copied, err
	})
	return cancel
}

func (m *member) askLender(name string) loan.Ask {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		if name == m.Name { // its own memory may still have what its disk has lost
			return m.lender.Answer(ctx, question), nil
		}
		return m.transport.Call(ctx, name, append([]byte{askLoan}, question...))
	}
}

func (e *env) ReplaySpill(from *store.State, done func(*store.State, error)) {
	startRequest(e, done, func(ctx context.Context) (*store.State, error) { return e.archive.ReplaySpill(ctx, from) })
}

func (e *env) PutSpilled(epoch entry.Epoch, after entry.Position, c head.Chunk, built func(int64), done func(head.Chunk, error)) func() {
	if after == c.After {
		if cancel := e.delegate(epoch, after, c.Last, c.Bytes, c.Bytes, built, done); cancel != nil {
			return cancel
		}
	}
	return e.upload(epoch, built, done, func(ctx context.Context) (*archive.BuiltChunk, error) {
		return e.archive.BuildSpilled(ctx, epoch, after, c, (*member)(e).searchBacklogs)
	})
}

// tendSpill deletes the spilled chunks that have been flushed, and measures the room for more.
// The files of a long outage can take minutes to delete, for which neither readiness nor a stop must wait.
func (m *member) tendSpill(ctx context.Context) {
	for more := true; more && ctx.Err() == nil; m.noteRoom() {
		var err error
		if more, err = m.spill.TrimOne(m.head.Load().Tip.Index); err != nil {
			m.logger.Debug("cannot delete the flushed part of the backlog", "error", err)
		}
	}
}

func (m *member) noteRoom() {
	spare, err := m.diskSpareBytes()
	if err != nil {
		return // a disk that is really failing is reported by the log's writes
	}
	// The checkpoint gives way by itself.
	room := measureRoom(m.spill.Chunks(), spare+m.checkpoint.DiskBytes()-diskReserveBytes-m.logReserveBytes(), time.Now())
	if old := m.room.Swap(&room); old == nil || old.Full != room.Full {
		m.do(func() { m.replica.DiskFull = room.Full })
	}
}

// logReserveBytes lets the local log grow by a whole backlog in memory, and have as much again to be written afresh.
func (m *member) logReserveBytes() int64 {
	if m.Status().Light {
		return 0
	}
	return 2 * m.limits().BacklogBytesMax
}

// mendSpill replaces the files that readers have found damaged. The bucket may not have their entries for hours.
func (m *member) mendSpill(ctx context.Context) {
	if m.archive.SpillDamage() == nil {
		return
	}
	lenders := []loan.Ask{m.askLender(m.Name)}
	for _, name := range (*calls)(m).Names() {
		lenders = append(lenders, m.askLender(name))
	}
	loan.Mend(ctx, m.archive, lenders)
}

// searchBacklogs is an archive.Search. It also asks the voters, and the nodes that it hears, which may have no record.
func (m *member) searchBacklogs(ctx context.Context, nodes []string, after, last entry.Position) ([]entry.Record, error) {
	nodes = slices.Concat(nodes, (*calls)(m).Names(), []string{m.Name})
	for _, v := range m.head.Load().Voters {
		nodes = append(nodes, v.Name)
	}
	slices.Sort(nodes)
	return loan.Search(ctx, m.archive, slices.Compact(nodes), m.askLender, after, last)
}

// logLacks is loan.Lender's LogLacks. A node does not lend what it has yet to apply, and so cannot deny having it.
func (m *member) logLacks(after entry.Position) bool {
	var lacks bool
	return m.doAndWait(func() error {
		s := m.replica.Status()
		gone := s.Committed > after.Index && m.replica.RecordsToLend(after, after.Index+1) == nil
		lacks = !s.Restoring && !s.DiskFailed && (gone || s.Last.Index <= after.Index)
		return nil
	}) == nil && lacks
}

// trimRemains deletes what was kept of a damaged log, as far as the bucket holds it.
func (m *member) trimRemains(ctx context.Context) {
	passedBy, err := m.archive.TrimRemains(ctx, m.head.Load())
	if len(passedBy) > 0 {
		m.logger.Warn("the cluster has gone on without pieces of this node's damaged log, or keeps too little history to tell; delete them once you are content",
			"dir", filepath.Join(m.DataDir, archive.RemainsDir), "files", len(passedBy))
	}
	if err != nil {
		m.logger.Debug("cannot delete the flushed pieces of the damaged log", "error", err)
	}
}

// measureRoom works out how long the free bytes last, if the spill grows as fast as it lately has.
func measureRoom(spilled []head.Chunk, freeBytes int64, now time.Time) admin.Room {
	room := admin.Room{FreeBytes: max(freeBytes, 0), Full: freeBytes <= 0}
	for _, c := range spilled {
		room.UsedBytes += c.Bytes
	}
	if len(spilled) > 0 {
		room.Waited = max(now.Sub(time.UnixMilli(spilled[0].Wall)), time.Duration(spilled[len(spilled)-1].Wall-spilled[0].Wall)*time.Millisecond)
	}
	if len(spilled) < 2 {
		return room
	}
	recent := spilled[max(0, len(spilled)-growthChunks):]
	var grown int64
	for _, c := range recent[1:] {
		grown += c.Bytes
	}
	// The entries bear the leader's clock, which may be ahead of this one.
	took := time.Duration(max(now.UnixMilli(), recent[len(recent)-1].Wall)-recent[0].Wall) * time.Millisecond
	room.Lasts = time.Duration(min(float64(max(took, 0))*float64(room.FreeBytes)/float64(grown), math.MaxInt64/2))
	return room
}
