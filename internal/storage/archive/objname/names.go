// Package objname makes and parses the names of the objects in a bucket.
package objname

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// These are the two objects at the top of a bucket, and its folders.
const (
	Head            = "head"
	Ledger          = "revisions"
	IdentityPrefix  = "identity/"
	NodesPrefix     = "nodes/"
	LogsPrefix      = "logs/"
	ChunksPrefix    = "chunks/"
	IndexesPrefix   = "indexes/"
	SnapshotsPrefix = "snapshots/"
)

// Folder returns what the names of a cluster's objects of one kind begin with. Only
// the head has no cluster in its name, so one cluster never lists, reads or deletes
// the objects of another.
func Folder(kind string, cluster uint64) string { return fmt.Sprintf("%s%016x/", kind, cluster) }

var historyPattern = regexp.MustCompile(`^(chunks|indexes|snapshots)/[0-9a-f]{16}/$`)

// IsHistory reports whether a prefix is that of all of a cluster's chunks, indexes or snapshots.
func IsHistory(prefix string) bool { return historyPattern.MatchString(prefix) }

// Node returns the name of a node's record.
func Node(cluster uint64, node string) string { return Folder(NodesPrefix, cluster) + node }

// Range says which entries an object covers, so that a listing reads as
// history, and who wrote it. With the last entry's checksum in it, one name
// never stands for two histories.
func Range(first entry.Index, last entry.Position, writer entry.Epoch) string {
	return fmt.Sprintf("%016d-%016d.%016x.e%d", first, last.Index, uint64(last.Checksum), writer)
}

// FolderEntries is how many entries share a folder of chunks. A chunk is in that of its first entry, so one
// page of a listing holds a folder. That bounds a takeover's listings on a store that lists only whole folders.
const FolderEntries = 1000

// Thousand returns what the names of the chunks that begin in the nth thousand of
// entries begin with, whether they are in its folder or not. With a slash it is that folder.
func Thousand(cluster uint64, n entry.Index) string {
	return fmt.Sprintf("%s%013d", Folder(ChunksPrefix, cluster), n)
}

// ChunksFrom returns a pattern, for people, of the names of the chunks that begin with an entry. Its first star stands for any folder.
func ChunksFrom(cluster uint64, first entry.Index) string {
	return fmt.Sprintf("%s*%016d-*", Folder(ChunksPrefix, cluster), first)
}

// CompareChunks orders the names of one cluster's chunks by their entries, whichever are in folders.
func CompareChunks(x, y string) int {
	return cmp.Or(strings.Compare(path.Base(x), path.Base(y)), strings.Compare(x, y))
}

// Chunk returns the name of c's object.
func Chunk(c head.Chunk) string {
	first, folder := c.After.Index+1, Folder(ChunksPrefix, c.Cluster)
	if c.Foldered {
		folder = Thousand(c.Cluster, first/FolderEntries) + "/"
	}
	name := folder + Range(first, c.Last, c.Epoch)
	if c.Omitted != 0 {
		return fmt.Sprintf("%s.%d", name, c.Omitted)
	}
	return name
}

// Index returns the name of x's object.
func Index(x head.Index) string {
	return fmt.Sprintf("%s%s.%d", Folder(IndexesPrefix, x.Cluster), Range(x.After.Index+1, x.Last, x.Epoch), x.Serial)
}

// Snapshot returns what the names of s's objects begin with.
func Snapshot(s head.Snapshot) string {
	return fmt.Sprintf("%s%s.%d/", Folder(SnapshotsPrefix, s.Cluster), Range(1, s.At, s.Epoch), s.Serial)
}

// One of these ends the name of a snapshot's last object.
const (
	MetaSuffix    = "meta"
	salvageSuffix = "salvage"
	outlineSuffix = "outline"
)

// InSnapshot reports whether object is one of s's.
func InSnapshot(s head.Snapshot, object string) bool {
	return strings.HasPrefix(object, Snapshot(s))
}

// ProgressPrefix returns what the names of a draft's progress objects begin with.
func ProgressPrefix(outline head.Snapshot) string { return Snapshot(outline) + "progress." }

// Meta returns the name of the object that describes s.
func Meta(s head.Snapshot) string {
	switch {
	case s.Partial:
		return Snapshot(s) + salvageSuffix
	case s.Outline:
		return Snapshot(s) + outlineSuffix
	}
	return Snapshot(s) + MetaSuffix
}

// Part returns the name of one of s's parts.
func Part(s head.Snapshot, part int) string { return fmt.Sprintf("%s%06d", Snapshot(s), part) }

// SnapshotObjects returns the names of s's meta, and then of its parts.
func SnapshotObjects(s head.Snapshot) []string {
	names := []string{Meta(s)}
	for i := range s.Parts {
		names = append(names, Part(s, i))
	}
	return names
}

// A Parsed is what an immutable object's name says of it.
type Parsed struct {
	Kind        string // its prefix
	First, Last entry.Index
	Checksum    entry.Checksum // of the last entry
	Writer      entry.Epoch
	Serial      uint64 // or a chunk's Omitted
}

func (l Parsed) WithoutSerial() Parsed {
	l.Serial = 0
	return l
}

// Pattern matches the name of a chunk, an index, or an object of a snapshot.
var Pattern = regexp.MustCompile(`^([a-z]+/)[0-9a-f]{16}/(?:\d{13,16}/)?(\d{16,19})-(\d{16,19})\.([0-9a-f]{16})\.e(\d{1,19})(?:\.(\d{1,19})(?:/meta|/salvage|/outline|/progress\.\d+|/\d+)?)?$`)

// Parse reports false for a name that Cairn did not make.
func Parse(name string) (Parsed, bool) {
	match := Pattern.FindStringSubmatch(name)
	if match == nil {
		return Parsed{}, false
	}
	// The pattern admits only numbers that fit, and a serial that is absent counts as 0.
	number := func(group, base int) uint64 {
		n, _ := strconv.ParseUint(match[group], base, 64)
		return n
	}
	return Parsed{
		Kind: match[1], First: entry.Index(number(2, 10)), Last: entry.Index(number(3, 10)),
		Checksum: entry.Checksum(number(4, 16)), Writer: entry.Epoch(number(5, 10)), Serial: number(6, 10),
	}, true
}

// RangePattern finds a Range, which every version of Cairn has put in the names of its data.
var RangePattern = regexp.MustCompile(`\d{16}-\d{16}\.[0-9a-f]{16}\.e\d`)

var folderPattern = regexp.MustCompile(`^[a-z]+/([0-9a-f]{16})/.`)

// ClusterOf reports false for a name that is in no cluster's folder.
func ClusterOf(name string) (uint64, bool) {
	match := folderPattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	cluster, _ := strconv.ParseUint(match[1], 16, 64) // the pattern admits only numbers that fit
	return cluster, true
}
