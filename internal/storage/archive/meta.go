package archive

import (
	"context"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// LoadMeta returns the state that s holds, without any of its keys. It reads one object.
func (a *Archive) LoadMeta(ctx context.Context, s head.Snapshot) (*store.State, error) {
	packed, _, err := a.readMeta(ctx, s)
	if err != nil {
		return nil, err
	}
	var state *store.State
	meta, err := packed.unpack(nil)
	if err == nil {
		state, err = store.Load(meta, nil)
	}
	if err != nil {
		return nil, a.damaged(objname.Meta(s), err)
	}
	return state, nil
}
