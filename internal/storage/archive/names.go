package archive

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	headName        = "head"
	nodesPrefix     = "nodes/"
	logsPrefix      = "logs/"
	chunksPrefix    = "chunks/"
	indexesPrefix   = "indexes/"
	snapshotsPrefix = "snapshots/"
)

// folder returns the prefix of one kind of object of one cluster. Every name but the head's
// contains the cluster's id, so one cluster never lists, reads or deletes the objects of
// another.
func folder(kind string, cluster uint64) string { return fmt.Sprintf("%s%016x/", kind, cluster) }

// NodeName returns the name of a node's record.
func NodeName(cluster uint64, node string) string { return folder(nodesPrefix, cluster) + node }

// rangeName is the part of a name that says which entries an object covers, and which epoch
// wrote it. Names sort in the order of the log. They include the last entry's checksum, so two
// different histories never share a name.
func rangeName(first entry.Index, last entry.Position, writer entry.Epoch) string {
	return fmt.Sprintf("%016d-%016d.%016x.e%d", first, last.Index, uint64(last.Checksum), writer)
}

// ChunkName returns the name of c's object.
func ChunkName(c head.Chunk) string {
	name := folder(chunksPrefix, c.Cluster) + rangeName(c.After.Index+1, c.Last, c.Epoch)
	if c.Omitted != 0 {
		return fmt.Sprintf("%s.%d", name, c.Omitted)
	}
	return name
}

// IndexName returns the name of x's object.
func IndexName(x head.Index) string {
	return fmt.Sprintf("%s%s.%d", folder(indexesPrefix, x.Cluster), rangeName(x.After.Index+1, x.Last, x.Epoch), x.Serial)
}

// SnapshotName returns the common prefix of the names of s's objects.
func SnapshotName(s head.Snapshot) string {
	return fmt.Sprintf("%s%s.%d/", folder(snapshotsPrefix, s.Cluster), rangeName(1, s.At, s.Epoch), s.Serial)
}

const metaSuffix = "meta"

func metaName(s head.Snapshot) string { return SnapshotName(s) + metaSuffix }

func partName(s head.Snapshot, part int) string { return fmt.Sprintf("%s%06d", SnapshotName(s), part) }

// snapshotObjects returns the name of s's meta object, followed by the names of its parts.
func snapshotObjects(s head.Snapshot) []string {
	names := []string{metaName(s)}
	for i := range s.Parts {
		names = append(names, partName(s, i))
	}
	return names
}

// A parsedName holds the fields of an immutable object's name.
type parsedName struct {
	kind        string // chunksPrefix, indexesPrefix or snapshotsPrefix
	first, last entry.Index
	checksum    entry.Checksum // of the last entry
	writer      entry.Epoch
	serial      uint64 // for a chunk, this is its Omitted field
}

func (l parsedName) withoutSerial() parsedName {
	l.serial = 0
	return l
}

var namePattern = regexp.MustCompile(`^([a-z]+/)[0-9a-f]{16}/(\d{16,19})-(\d{16,19})\.([0-9a-f]{16})\.e(\d{1,19})(?:\.(\d{1,19})(?:/meta|/\d+)?)?$`)

// parseName parses the name of a chunk, an index or a snapshot's object. It reports false for
// a name that Cairn did not make.
func parseName(name string) (parsedName, bool) {
	match := namePattern.FindStringSubmatch(name)
	if match == nil {
		return parsedName{}, false
	}
	// The pattern admits only numbers that fit, and a serial that is absent counts as 0.
	number := func(group, base int) uint64 {
		n, _ := strconv.ParseUint(match[group], base, 64)
		return n
	}
	return parsedName{
		kind: match[1], first: entry.Index(number(2, 10)), last: entry.Index(number(3, 10)),
		checksum: entry.Checksum(number(4, 16)), writer: entry.Epoch(number(5, 10)), serial: number(6, 10),
	}, true
}

var folderPattern = regexp.MustCompile(`^[a-z]+/([0-9a-f]{16})/.`)

// clusterOf returns the cluster id in an object's name. It reports false if the name has none.
func clusterOf(name string) (uint64, bool) {
	match := folderPattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	cluster, _ := strconv.ParseUint(match[1], 16, 64) // the pattern admits only numbers that fit
	return cluster, true
}
