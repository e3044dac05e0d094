// Package truth reads a cluster's history from its bucket, without asking a node.
package truth

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/faults/record"
)

const pollInterval = 100 * time.Millisecond

// A Reader follows a bucket from its first revision. By keeping up it outlasts
// compaction and deletion, and would see a history that was later rewritten.
type Reader struct {
	History record.History
	Chunks  []head.Chunk // in which it found the History

	archive *archive.Archive
	head    head.Head
	last    entry.Position // of the last entry read
	// written has every large value of the History. A chunk may only refer to a previous
	// value, and by then the bucket may have dropped the chunk that wrote it.
	written map[entry.ValueID]record.Digest
}

// NewReader returns a Reader that has read nothing yet.
func NewReader(b bucket.Bucket) *Reader {
	return &Reader{archive: archive.New(b, archive.Options{}), last: entry.Origin, written: map[entry.ValueID]record.Digest{}}
}

// Follow reads on until enough says so of the revision that it has reached.
func (r *Reader) Follow(ctx context.Context, enough func(revision int64) bool) error {
	for {
		if err := r.catchUp(ctx); err != nil {
			return fmt.Errorf("read the bucket's history after %v: %w", r.last, err)
		}
		if enough(r.last.Revision) {
			return nil
		}
		time.Sleep(pollInterval)
	}
}

func (r *Reader) catchUp(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	version, err := r.archive.CurrentHead(ctx)
	if err != nil {
		return err
	}
	was, now := r.head, version.Head
	if now.Counter < was.Counter || now.Epoch < was.Epoch || now.Tip.Index < was.Tip.Index || now.Tip.Index == was.Tip.Index && was.Counter > 0 && now.Tip != was.Tip {
		return fmt.Errorf("the head went from %+v back to %+v", was, now)
	}
	r.head = now
	if now.Tip.Revision <= r.last.Revision {
		return nil
	}
	chunks, err := r.archive.Chunks(ctx, now.Manifest, r.last.Revision+1, now.Tip.Revision)
	if err != nil {
		return err
	}
	for _, chunk := range chunks {
		if err := r.read(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) read(ctx context.Context, chunk head.Chunk) error {
	// Chunks that take no revision are skipped, which hides the chain across them.
	if chunk.After.Revision != r.last.Revision || chunk.After.Index <= r.last.Index && chunk.After != r.last {
		return fmt.Errorf("the next chunk follows %v", chunk.After)
	}
	blocks, err := r.archive.FetchChunk(ctx, chunk)
	if err != nil {
		return err
	}
	var scratch archive.Scratch
	for _, block := range blocks {
		records, err := block.Records(&scratch)
		if err != nil {
			return err
		}
		for _, e := range records {
			if len(e.Changes) == 0 {
				continue
			}
			commit, err := r.commitOf(e)
			if err != nil {
				return err
			}
			r.History = append(r.History, commit)
		}
	}
	r.last, r.Chunks = chunk.Last, append(r.Chunks, chunk)
	return nil
}

func (r *Reader) commitOf(e entry.Record) (record.Commit, error) {
	commit := record.Commit{Revision: e.Revision, Epoch: uint64(e.Epoch)}
	for i := range e.Changes {
		kv, previous := &e.Changes[i], e.Previous[i]
		if previous.NeedsLoading() && r.written[previous.ValueID()] == 0 {
			return commit, fmt.Errorf("revision %d replaces %v, which was never written", e.Revision, previous.ValueID())
		}
		commit.Changes, commit.Previous = append(commit.Changes, r.kvOf(kv)), append(commit.Previous, r.kvOf(previous))
		if kv.Value.Large() {
			r.written[kv.ValueID()] = commit.Changes[i].Value
		}
	}
	return commit, nil
}

func (r *Reader) kvOf(kv *entry.KeyValue) record.KV {
	if kv == nil {
		return record.KV{}
	}
	value := r.written[kv.ValueID()]
	if kv.Value.Loaded() {
		value = record.DigestOf(kv.Value.Bytes())
	}
	return record.KV{Key: string(kv.Key), Value: value, Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
}
