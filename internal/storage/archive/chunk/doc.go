// Package chunk encodes what is inside a chunk's sections: docs/reference/formats/chunk.md describes the bytes.
// It does no I/O, and knows nothing of names, checksums of sections or encryption, which are package archive's.
//
// A chunk keeps the order apart from the values. Its blocks of records are in the order of the log, and have
// all but the long values. Those are in blocks of values, in the order of their keys and in the form in which
// they were packed. So a restore reads only the records, and a reader of some keys only their blocks of values,
// which the [Directory] finds. A previous value is stored as a difference from the one that replaced it.
//
// A chunk of formats 10 and 11 is the special case in which no value is apart.
package chunk

import "github.com/cairn-kv/cairn/internal/format/entry"

// apartBytesMin is the shortest value that is kept apart, and part of the format. Shorter ones
// shrink well in a block of records, and add little to what a restore reads.
const apartBytesMin = 1024

// IsApart reports whether a chunk that has blocks of values keeps v in one.
func IsApart(v entry.Value) bool { return v.Len() >= apartBytesMin }
