package head

import (
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A SavedLog describes what a node put in the bucket, for `cairn recover`, when it
// met a Loss or was long without a leader: its log's entries after Base, through Last.
type SavedLog struct {
	Node string         `json:"node"`
	Seen Mark           `json:"seen"`
	Base entry.Position `json:"base"`
	Last entry.Position `json:"last"`
	// Chunks are those of the last head that the node saw. The inline ones may
	// exist nowhere else.
	Chunks []Chunk `json:"chunks,omitempty"`
	// Process, if not 0, is a process of that node for which the log is final: it
	// has ended or, if Sealed, it acknowledges nothing more in Seen's epoch.
	Process entry.Incarnation `json:"process,string,omitempty"`
	// Sealed says that the head was sound, and that the node sealed its epoch first.
	Sealed bool `json:"sealed,omitempty"`
	// By is the process that saved a sealed log. A later one has sealed nothing, and may have taken in more.
	By entry.Incarnation `json:"by,string,omitempty"`
	// Partial says that it is only a piece of a log that was damaged or set aside. If it has entries, only the index of Base is known.
	Partial bool `json:"partial,omitempty"`
	// Retired are the encryption keys that the node has seen the cluster give up.
	Retired []KeyID `json:"retired_keys,omitempty"`
}

// Encode returns the description's stored form.
func (s *SavedLog) Encode() []byte { return wrap(s) }

// DecodeSavedLog checks and decodes a stored description.
func DecodeSavedLog(b []byte) (SavedLog, error) {
	var s SavedLog
	if err := unwrap(b, &s); err != nil {
		return SavedLog{}, fmt.Errorf("saved log: %w", err)
	}
	return s, nil
}
