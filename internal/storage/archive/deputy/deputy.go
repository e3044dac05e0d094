// Package deputy lets a busy leader have its followers build and upload its chunks, which is over a quarter of its work.
//
// A chunk is put only if its name is free, so a follower's put that lands late is as
// harmless as one of the leader's. The leader reads the footer from its own bucket before any head names the chunk.
// If anything fails or is slow, the leader's next attempt is its own. See journal/1121-followers-upload-the-chunks.md.
package deputy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// An order's put is sent within sendTimeout or never. timeout bounds the whole order at both ends, as a silent call's does.
	sendTimeout, timeout = 3 * time.Second, 5 * time.Second
	// A deputy looks for an order's entries after each pollInterval, since the leader cuts a chunk as it sends the last of them.
	pollInterval, entriesTimeout = 5 * time.Millisecond, 500 * time.Millisecond
)

// An Order asks for the chunk of some entries.
type Order struct {
	Cluster uint64         `json:"cluster,string"`
	Epoch   entry.Epoch    `json:"epoch"`
	After   entry.Position `json:"after"`
	Last    entry.Position `json:"last"`
	Recipe  string         `json:"recipe"`
}

type answer struct {
	Chunk   head.Chunk `json:"chunk,omitzero"`
	Refusal string     `json:"refusal,omitempty"`
}

// A Call takes a question to one deputy's Answer.
type Call func(ctx context.Context, question []byte) ([]byte, error)

// Send has a deputy upload a chunk, once ctx's guard lets this node put, and returns it if a's bucket then has it.
func (o Order) Send(ctx context.Context, a *archive.Archive, call Call) (head.Chunk, error) {
	if err := bucket.CheckGuard(ctx); err != nil {
		return head.Chunk{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o.Recipe = a.ChunkRecipe()
	question, _ := json.Marshal(o) // which cannot fail
	encoded, err := call(ctx, question)
	var got answer
	if err == nil {
		err = json.Unmarshal(encoded, &got)
	}
	switch c := got.Chunk; {
	case err != nil:
		return head.Chunk{}, err
	case got.Refusal != "":
		return head.Chunk{}, errors.New(got.Refusal)
	case !o.isFilledBy(c):
		return head.Chunk{}, errors.New("it answered with another chunk")
	}
	if err := a.AdoptChunk(ctx, got.Chunk); err != nil {
		return head.Chunk{}, fmt.Errorf("read the chunk that it put: %w", err)
	}
	return got.Chunk, nil
}

func (o Order) isFilledBy(c head.Chunk) bool {
	return c.Cluster == o.Cluster && c.Epoch == o.Epoch && c.After == o.After && c.Last == o.Last && c.Inline == "" && 0 < c.Footer && c.Footer < c.Bytes
}

// A Follower is the node that takes an order.
type Follower interface {
	// Follows reports whether the node is in good health, and has just heard the leader of that epoch.
	Follows(cluster uint64, epoch entry.Epoch) bool
	// Records returns those of the node's log, or nil unless it has both positions.
	Records(after, last entry.Position) []entry.Record
	// Build makes their chunk, with the values that they replaced.
	Build(epoch entry.Epoch, after entry.Position, records []entry.Record) *archive.BuiltChunk
}

// Answer fills an order, and tells how that went.
func Answer(ctx context.Context, f Follower, a *archive.Archive, question []byte) []byte {
	var o Order
	var result answer
	err := json.Unmarshal(question, &o)
	if err == nil {
		result.Chunk, err = o.fill(ctx, f, a)
	}
	if err != nil {
		result.Refusal = err.Error()
	}
	encoded, _ := json.Marshal(result) // which cannot fail
	return encoded
}

func (o Order) fill(ctx context.Context, f Follower, a *archive.Archive) (head.Chunk, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	check := func() error {
		if own := a.ChunkRecipe(); own != o.Recipe {
			return fmt.Errorf("%w: its chunks are made by %q, and the leader's by %q", bucket.ErrAbandoned, own, o.Recipe)
		}
		if !f.Follows(o.Cluster, o.Epoch) || time.Since(began) >= sendTimeout {
			return fmt.Errorf("%w: it is not keeping up with that leader", bucket.ErrAbandoned)
		}
		return nil
	}
	for {
		if err := check(); err != nil {
			return head.Chunk{}, err
		}
		if chunk, err := o.build(ctx, f, a); err != nil {
			return head.Chunk{}, err
		} else if chunk != nil {
			return chunk.Put(bucket.WithGuard(ctx, check))
		}
		if time.Since(began) >= entriesTimeout || wait.Sleep(ctx, pollInterval) != nil {
			return head.Chunk{}, errors.New("it lacks the entries")
		}
	}
}

// build returns nil if the follower lacks the entries. A spilled chunk comes first, since it needs no packing.
func (o Order) build(ctx context.Context, f Follower, a *archive.Archive) (*archive.BuiltChunk, error) {
	release, err := a.AdmitBuild(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if chunk, err := a.BuildSpilledBetween(ctx, o.Epoch, o.After, o.Last); chunk != nil || err != nil {
		return chunk, err
	}
	if records := f.Records(o.After, o.Last); records != nil {
		return f.Build(o.Epoch, o.After, records), nil
	}
	return nil, nil
}
