package archive

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	headName        = "head"
	identityPrefix  = "identity/"
	nodesPrefix     = "nodes/"
	logsPrefix      = "logs/"
	chunksPrefix    = "chunks/"
	indexesPrefix   = "indexes/"
	snapshotsPrefix = "snapshots/"
)

// folder returns what the names of a cluster's objects of one kind begin with. Only
// the head has no cluster in its name, so one cluster never lists, reads or deletes
// the objects of another.
func folder(kind string, cluster uint64) string { return fmt.Sprintf("%s%016x/", kind, cluster) }

// NodeName returns the name of a node's record.
func NodeName(cluster uint64, node string) string { return folder(nodesPrefix, cluster) + node }

// rangeName says which entries an object covers, so that a listing reads as
// history, and who wrote it. With the last entry's checksum in it, one name
// never stands for two histories.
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

// SnapshotName returns what the names of s's objects begin with.
func SnapshotName(s head.Snapshot) string {
	return fmt.Sprintf("%s%s.%d/", folder(snapshotsPrefix, s.Cluster), rangeName(1, s.At, s.Epoch), s.Serial)
}

const (
	metaSuffix    = "meta"
	salvageSuffix = "salvage"
	outlineSuffix = "outline"
)

func inSnapshot(s head.Snapshot, object string) bool {
	return strings.HasPrefix(object, SnapshotName(s))
}

// progressPrefix returns what the names of a draft's progress objects begin with.
func progressPrefix(outline head.Snapshot) string { return SnapshotName(outline) + "progress." }

func metaName(s head.Snapshot) string {
	switch {
	case s.Partial:
		return SnapshotName(s) + salvageSuffix
	case s.Outline:
		return SnapshotName(s) + outlineSuffix
	}
	return SnapshotName(s) + metaSuffix
}

func partName(s head.Snapshot, part int) string { return fmt.Sprintf("%s%06d", SnapshotName(s), part) }

// snapshotObjects returns the names of s's meta, and then of its parts.
func snapshotObjects(s head.Snapshot) []string {
	names := []string{metaName(s)}
	for i := range s.Parts {
		names = append(names, partName(s, i))
	}
	return names
}

// A parsedName is what an immutable object's name says of it.
type parsedName struct {
	kind        string // its prefix
	first, last entry.Index
	checksum    entry.Checksum // of the last entry
	writer      entry.Epoch
	serial      uint64 // or a chunk's Omitted
}

func (l parsedName) withoutSerial() parsedName {
	l.serial = 0
	return l
}

var namePattern = regexp.MustCompile(`^([a-z]+/)[0-9a-f]{16}/(\d{16,19})-(\d{16,19})\.([0-9a-f]{16})\.e(\d{1,19})(?:\.(\d{1,19})(?:/meta|/salvage|/outline|/progress\.\d+|/\d+)?)?$`)

// parseName reports false for a name that Cairn did not make.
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

// rangePattern finds a rangeName, which every version of Cairn has put in the names of its data.
var rangePattern = regexp.MustCompile(`\d{16}-\d{16}\.[0-9a-f]{16}\.e\d`)

var folderPattern = regexp.MustCompile(`^[a-z]+/([0-9a-f]{16})/.`)

// clusterOf reports false for a name that is in no cluster's folder.
func clusterOf(name string) (uint64, bool) {
	match := folderPattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	cluster, _ := strconv.ParseUint(match[1], 16, 64) // the pattern admits only numbers that fit
	return cluster, true
}
