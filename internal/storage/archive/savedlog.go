package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A node that finds the head lost saves its local log in the bucket, as two objects. The
// description is small and is written last, so its presence shows that the entries are
// complete.
const (
	savedDescription = "description"
	savedEntries     = "entries"
)

func savedLogName(l head.SavedLog) string {
	return fmt.Sprintf("%s%s.%s/", folder(logsPrefix, l.Seen.Cluster), l.Node, rangeName(l.Base.Index+1, l.Last, l.Seen.Epoch))
}

// SaveLog uploads a node's spill and log for Rebuild. It does not overwrite a saved log with the
// same name, because the process that saved it first knew the most about the lost head.
func (a *Archive) SaveLog(ctx context.Context, l head.SavedLog, entries []*entry.Entry) error {
	name := savedLogName(l)
	if _, err := a.getWithRetries(ctx, name+savedDescription); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if err := a.saveSpilled(ctx, l.Seen); err != nil {
		return err
	}
	var p packer
	p.begin(name+savedEntries, 0)
	for _, e := range entries {
		p.block = codec.AppendBytes(p.block, e.Bytes())
		if len(p.block) >= a.opts.BlockBytes {
			p.endBlock()
		}
	}
	p.endBlock()
	if err := a.putWithRetries(ctx, p.name, p.object); err != nil {
		return err
	}
	return a.putWithRetries(ctx, name+savedDescription, l.Encode())
}

// SavedLogs returns the descriptions of the cluster's saved logs. It skips damaged ones.
func (a *Archive) SavedLogs(ctx context.Context, cluster uint64) (logs []head.SavedLog, err error) {
	listed, err := a.list(ctx, folder(logsPrefix, cluster))
	if err != nil {
		return nil, err
	}
	for _, o := range listed {
		if !strings.HasSuffix(o.Name, "/"+savedDescription) {
			continue
		}
		data, err := a.getWithRetries(ctx, o.Name)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		if l, err := head.DecodeSavedLog(data); err == nil {
			logs = append(logs, l)
		}
	}
	return logs, nil
}

// readSavedLog returns l's entries.
func (a *Archive) readSavedLog(ctx context.Context, l head.SavedLog) ([]*entry.Entry, error) {
	sections, err := a.readUnnamed(ctx, savedLogName(l)+savedEntries)
	if err != nil {
		return nil, err
	}
	return decodeSavedLog(l, sections)
}

func decodeSavedLog(l head.SavedLog, sections []section) (entries []*entry.Entry, err error) {
	at := l.Base
	for _, s := range sections {
		raw, err := s.unpack(nil)
		if err != nil {
			return nil, err
		}
		for r := codec.NewReader(raw); r.Len() > 0; {
			e, err := entry.Decode(r.Bytes())
			if err != nil {
				return nil, err
			}
			if !e.Follows(at) {
				return nil, fmt.Errorf("%w: entry %v does not follow %v", codec.ErrCorrupt, e.Position, at)
			}
			entries = append(entries, e)
			at = e.Position
		}
	}
	if at != l.Last {
		return nil, fmt.Errorf("%w: truncated", codec.ErrCorrupt)
	}
	return entries, nil
}
