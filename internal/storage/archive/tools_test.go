package archive

import (
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestVerifyGivesAPatternForAChunkThatIsLostWithItsIndex(t *testing.T) {
	l := busy(t)
	name := ChunkName(must(l.archive.AllChunks(l.ctx, l.head.Manifest))[1])
	l.replace(name, nil)
	l.replace(IndexName(l.head.Index), nil)
	if report := must(l.reader().Verify(l.ctx)); !slices.ContainsFunc(report.Damaged, func(d *DamageError) bool { return must(path.Match(d.Object, name)) }) {
		t.Errorf("nothing matches %s among %v", name, report.Damaged)
	}
}

func TestTheObjectsAloneTellWhetherABucketIsOfThisFormat(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 3)
	l.replace(headName, nil)
	if _, err := l.reader().CheckedHead(l.ctx); !errors.Is(err, head.Missing) {
		t.Errorf("in this format: %v", err)
	}
	for version, withDisk := range map[byte]error{earlierVersion: head.Missing, formatVersion + 1: codec.ErrUnknownVersion} {
		for _, name := range l.names("") {
			data := []byte{version, 0, 0, 0, 0}
			data = binary.LittleEndian.AppendUint64(data, sectionChecksum(name, 0, data))
			if strings.HasPrefix(name, chunksPrefix) {
				data = append(data, make([]byte, trailerBytes)...)
			}
			l.replace(name, data)
		}
		if _, err := l.reader().CheckedHead(l.ctx); !errors.Is(err, codec.ErrUnknownVersion) {
			t.Errorf("with sections of version %d: %v", version, err)
		}
		if _, err := l.reader().CheckedHead(l.ctx, l.head.Mark()); !errors.Is(err, withDisk) {
			t.Errorf("with sections of version %d, and a disk that this build reads: %v", version, err)
		}
	}
}

func TestALogThatWasSavedForWantOfALeaderIsDeletedAfterATakeover(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 3)
	log, entries := l.savedLog("a", 1, nil)
	l.save(log, entries)
	atALoss := l.names(logsPrefix)
	log.Process, log.Sealed = 5, true
	l.save(log, entries)
	if l.run(40, 3); len(l.names(logsPrefix)) != 2*len(atALoss) {
		t.Errorf("within the epoch, these are left: %v", l.names(logsPrefix))
	}
	l.takeOver()
	must(l.archive.CheckedHead(l.ctx)) // as a node does that starts
	if l.run(40, 3); !slices.Equal(l.names(logsPrefix), atALoss) {
		t.Errorf("after a takeover, these are left: %v", l.names(logsPrefix))
	}
}
