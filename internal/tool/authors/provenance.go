package authors

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// SourceOf returns the etcd that m's history has followed, as of its tip.
func SourceOf(ctx context.Context, a *archive.Archive, m head.Manifest) (store.Source, error) {
	if m.Floor.Index == 0 { // an import starts from a snapshot
		return store.Source{}, nil
	}
	p, err := provenanceOf(ctx, a, m, func(p store.Provenance) bool { return !p.Source.Importing() })
	return p.Source, err
}

// provenanceOf returns that of m's newest sound snapshot if it will do, and otherwise that of the tip.
func provenanceOf(ctx context.Context, a *archive.Archive, m head.Manifest, willDo func(store.Provenance) bool) (p store.Provenance, err error) {
	ctx = archive.WithRestoreRetries(ctx)
	state := store.Empty()
	for _, s := range slices.Backward(m.Snapshots) {
		if state, err = a.LoadMeta(ctx, s); !archive.IsDamage(err) {
			break
		}
	}
	if archive.IsDamage(err) && m.Floor.Index == 0 {
		state = store.Empty()
	} else if err != nil {
		return p, err
	}
	if p = state.Provenance(); willDo(p) {
		return p, nil
	}
	chunks, err := a.ChunksAfter(ctx, m, p.At)
	if err != nil {
		return p, err
	}
	err = Advance(ctx, a, &p, chunks)
	return p, err
}

// Advance brings p through the chunks.
func Advance(ctx context.Context, a *archive.Archive, p *store.Provenance, chunks []head.Chunk) error {
	return visit(ctx, a, chunks, func(e *entry.Entry) []*entry.Entry {
		return []*entry.Entry{{Position: e.Position, Body: entry.Body{Effects: slices.Clone(e.Effects)}}}
	}, p.Apply, func(_ head.Chunk, damage error) error { return damage })
}
