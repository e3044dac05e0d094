package history

import "github.com/cairn-kv/cairn/internal/kv/store"

// BaseOf returns the state that a view of an old revision keeps alive.
func BaseOf(v store.View) *store.State { return v.(pastView).base }
