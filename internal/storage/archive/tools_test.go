package archive_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestTheObjectsAloneTellWhetherABucketIsOfThisFormat(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	l.Replace(objname.Head, nil)
	if _, err := l.Reader().CheckedHead(l.Ctx); !errors.Is(err, head.Missing) {
		t.Errorf("in this format: %v", err)
	}
	for version, withDisk := range map[byte]error{EarlierVersion: head.Missing, FormatVersion + 1: codec.ErrUnknownVersion} {
		for _, name := range l.Names("") {
			data := []byte{version, 0, 0, 0, 0}
			data = binary.LittleEndian.AppendUint64(data, SectionChecksum(name, 0, data))
			if strings.HasPrefix(name, objname.ChunksPrefix) {
				data = append(data, make([]byte, TrailerBytes)...)
			}
			l.Replace(name, data)
		}
		if _, err := l.Reader().CheckedHead(l.Ctx); !errors.Is(err, codec.ErrUnknownVersion) {
			t.Errorf("with sections of version %d: %v", version, err)
		}
		if _, err := l.Reader().CheckedHead(l.Ctx, l.Latest.Mark()); !errors.Is(err, withDisk) {
			t.Errorf("with sections of version %d, and a disk that this build reads: %v", version, err)
		}
	}
}

func TestALogThatWasSavedForWantOfALeaderIsDeletedAfterATakeover(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	log, entries := l.SavedLog("a", 1, nil)
	l.Save(log, entries)
	atALoss := l.Names(objname.LogsPrefix)
	log.Process, log.Sealed = 5, true
	l.Save(log, entries)
	if l.Run(40, 3); len(l.Names(objname.LogsPrefix)) != 2*len(atALoss) {
		t.Errorf("within the epoch, these are left: %v", l.Names(objname.LogsPrefix))
	}
	l.TakeOver()
	Must(l.Archive.CheckedHead(l.Ctx)) // as a node does that starts
	if l.Run(40, 3); !slices.Equal(l.Names(objname.LogsPrefix), atALoss) {
		t.Errorf("after a takeover, these are left: %v", l.Names(objname.LogsPrefix))
	}
}
