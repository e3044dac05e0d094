package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A saved log is two objects. The one that describes it is small, and is written last.
const (
	savedDescription = "description"
	savedEntries     = "entries"
)

// SavedLogName returns what the names of l's objects begin with.
func SavedLogName(l head.SavedLog) string {
	name := objname.Folder(objname.LogsPrefix, l.Seen.Cluster) + l.Node
	if l.By != 0 {
		name += fmt.Sprintf(".by%016x", uint64(l.By))
	}
	if l.Partial {
		name += ".partial"
	}
	name += "." + objname.Range(l.Base.Index+1, l.Last, l.Seen.Epoch)
	if l.Process != 0 {
		name += fmt.Sprintf(".%016x", uint64(l.Process))
	}
	if l.Sealed {
		name += fmt.Sprintf(".sealed%d", l.Seen.Counter)
	}
	return name + "/"
}

// SaveLog puts a node's remains, spill and log in the bucket, for a recovery. A log that is there
// already stays as it is: the process that first saved it knew the most.
func (a *Archive) SaveLog(ctx context.Context, l head.SavedLog, entries []*entry.Entry) error {
	a.sawSealed.CompareAndSwap(false, l.Sealed)
	if found, err := a.hasLog(ctx, l); found || err != nil {
		return err
	}
	if err := a.Retry(ctx, func() error { return a.checkTraced(ctx, l.Seen) }); err != nil {
		return err
	}
	if err := a.saveRemains(ctx, l); err != nil {
		return err
	}
	if err := a.saveSpilled(ctx, l.Seen); err != nil {
		return err
	}
	return a.putLog(ctx, l, entries)
}

// hasLog reports whether the bucket has a sound description of l. It deletes a damaged one, which a recovery would pass over.
func (a *Archive) hasLog(ctx context.Context, l head.SavedLog) (bool, error) {
	name := SavedLogName(l) + savedDescription
	data, err := a.getWithRetries(ctx, name)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if _, err := head.DecodeSavedLog(data); err == nil {
		return true, nil
	}
	return false, a.Retry(ctx, func() error { return a.bucket.Delete(ctx, name) })
}

func (a *Archive) putLog(ctx context.Context, l head.SavedLog, entries []*entry.Entry) error {
	l.Retired = a.opts.Keys.Replaced()
	name := SavedLogName(l)
	var p packer
	p.begin(a.opts.Keys, name+savedEntries, 0)
	p.packEntries(entries, a.opts.BlockBytes)
	if err := a.putWithRetries(ctx, p.name, p.object); err != nil {
		return err
	}
	err := a.Retry(ctx, func() error {
		return a.putObject(ctx, name+savedDescription, l.Encode(), bucket.Condition{Absent: true})
	})
	if errors.Is(err, bucket.ErrConditionFailed) {
		return nil
	}
	return err
}

func (p *packer) packEntries(entries []*entry.Entry, blockBytes int) {
	for _, e := range entries {
		if p.block = codec.AppendBytes(p.block, e.Bytes()); len(p.block) >= blockBytes {
			p.endBlock()
		}
	}
	p.endBlock()
}

// SavedLogs returns the descriptions of the saved logs, but for damaged ones.
func (a *Archive) SavedLogs(ctx context.Context, cluster uint64) (logs []head.SavedLog, err error) {
	listed, err := a.List(ctx, objname.Folder(objname.LogsPrefix, cluster))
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
			a.sawSealed.CompareAndSwap(false, l.Sealed)
		}
	}
	return logs, nil
}

// ReadSavedLog returns l's entries.
func (a *Archive) ReadSavedLog(ctx context.Context, l head.SavedLog) (entries []*entry.Entry, err error) {
	sections, err := a.readUnnamed(ctx, SavedLogName(l)+savedEntries)
	if err == nil {
		entries, err = decodeSavedLog(l, sections)
	}
	if errors.As(err, new(crypt.Mismatch)) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("the log that %s saved: %w; move %s out of the prefix", l.Node, err, SavedLogName(l))
	}
	return entries, nil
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
			if unknown := l.Partial && len(entries) == 0; !unknown && !e.Follows(at) {
				return nil, fmt.Errorf("%w: entry %v does not follow %v", codec.ErrCorrupt, e.Position, at)
			}
			entries, at = append(entries, e), e.Position
		}
	}
	if at != l.Last {
		return nil, fmt.Errorf("%w: truncated", codec.ErrCorrupt)
	}
	return entries, nil
}

var sealedPattern = regexp.MustCompile(`\.e(\d{1,19})\.[0-9a-f]{16}\.sealed\d+/[a-z]+$`)

// spentLogs returns the objects of the logs that nodes saved for want of a leader, and which a takeover has made
// needless. They hold keys and values. Those from before a recovery stay: an operator may want what it passed over.
func (a *Archive) spentLogs(ctx context.Context, h head.Head) (spent []DataObject, _ error) {
	if !a.sawSealed.Load() { // most clusters never have one, and need not pay for a listing
		return nil, nil
	}
	listed, err := a.List(ctx, objname.Folder(objname.LogsPrefix, h.Cluster))
	for _, o := range listed {
		if match := sealedPattern.FindStringSubmatch(o.Name); match != nil {
			epoch, _ := strconv.ParseUint(match[1], 10, 64) // the pattern admits only numbers that fit
			if h.Recovered < entry.Epoch(epoch) && entry.Epoch(epoch) < h.Tip.Epoch {
				spent = append(spent, DataObject{Object: o})
			}
		}
	}
	return spent, err
}
