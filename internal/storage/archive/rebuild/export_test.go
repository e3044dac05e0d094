package rebuild

import "github.com/cairn-kv/cairn/internal/format/entry"

// Traced returns the highest revision and epoch of which there is a trace.
func (s *Survivors) Traced() (int64, entry.Epoch) { return s.highest, s.epoch }

const UncommittedChunksMax = uncommittedChunksMax
