package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// saveAside is for a node that refuses the bucket's head. It may have come home from a copy, so it saves whatever it has set aside
// that may go on from that head, as a node on that directory would. `cairn recover` then finds it.
func (p *deps) saveAside(ctx context.Context) error {
	parent := filepath.Join(p.DataDir, asideDir)
	folders, _ := os.ReadDir(parent) // there may be none
	if len(folders) == 0 {
		return nil
	}
	v, err := p.archive.CurrentHead(ctx)
	if head.IsLoss(err) {
		return nil // so nothing tells which history is this bucket's
	} else if err != nil {
		return err
	}
	for _, folder := range slices.Backward(folders) {
		if folder.Name() == unfinishedAside {
			continue
		}
		if passed, err := p.saveFolder(ctx, filepath.Join(parent, folder.Name()), &v.Head); passed || err != nil {
			return err
		}
	}
	return nil
}

// saveFolder reports whether h has passed by the epoch of dir's log, and so those of all older folders.
func (p *deps) saveFolder(ctx context.Context, dir string, h *head.Head) (passed bool, _ error) {
	seen, spill := readMark(dir), archive.NewSpill(wal.OS, dir, p.keys)
	if seen.Cluster != h.Cluster || wal.Owner(wal.OS, dir) != h.Cluster {
		return false, nil
	}
	log, local, err := spill.OpenLog(wal.Options{Node: p.Name, Incarnation: p.Protocol.Self.Incarnation, OnlyCopy: true, Keys: p.keys}, seen)
	if err != nil {
		p.logger.Error("cannot read what was set aside, so a recovery will lack it", "error", err)
		return false, nil
	}
	start := protocol.Start{Base: local.Base, Entries: local.Entries}
	last := start.Last()
	if chunks := spill.Chunks(); len(chunks) > 0 && chunks[len(chunks)-1].Last.Index > last.Index {
		last = chunks[len(chunks)-1].Last
	}
	if seen.Counter != 0 && seen.Check(h) != nil || last.Compare(h.Tip) <= 0 {
		return last.Epoch < h.Tip.Epoch, log.Abandon()
	}
	o := p.archive.Options()
	apart := archive.New(p.bucket, archive.Options{Keys: o.Keys, Parallelism: o.Parallelism, TransferBytes: o.TransferBytes, Logger: p.logger, Spill: spill})
	if err = apart.SaveLog(ctx, head.SavedLog{Node: p.Name, Seen: h.Mark(), Base: start.Base, Last: start.Last(), Partial: true}, start.Entries); err == nil {
		p.logger.Warn("saved in the bucket, for `cairn recover`, entries that this node had set aside and that the bucket lacks", "dir", dir, "last", last)
	}
	return false, errors.Join(err, log.Abandon())
}
