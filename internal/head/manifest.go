package head

import (
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/entry"
)

// A Manifest says which of the bucket's immutable objects are live. Its methods
// return a new one and leave the old intact.
type Manifest struct {
	// Tip is the last entry that the bucket holds.
	Tip    entry.Position `json:"tip"`
	Chunks []Chunk        `json:"chunks"`
}

// A Chunk names an object that holds the entries after After, through Last.
type Chunk struct {
	Epoch entry.Epoch    `json:"epoch"` // of its writer
	After entry.Position `json:"after"`
	Last  entry.Position `json:"last"`
}

// Extend returns m with a gapless run of chunks added at its tip.
func (m Manifest) Extend(run []Chunk) Manifest {
	for _, c := range run {
		if c.After != m.Tip {
			panic(fmt.Sprintf("head: chunk after %v does not follow the tip %v", c.After, m.Tip))
		}
		m.Tip = c.Last
	}
	m.Chunks = slices.Concat(m.Chunks, run)
	return m
}

// An Amendment is housekeeping's change to a manifest. It never moves the tip.
type Amendment struct {
	// Needs is the index that the tip must have reached first.
	Needs entry.Index
}

// Amend returns m with a applied.
func (m Manifest) Amend(a Amendment) Manifest { return m }
