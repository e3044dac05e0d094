package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A small batch needs no witness, and so only one sync. It is written twice in a row, as twins, over sectors
// that an earlier sync has made blank. A write that was cut short leaves some of those as they were. One that was
// acknowledged leaves none, and damage makes none, since blank is a pattern of the segment's salt.
//
//  1. A header announces the blank room behind its batch. That was synced before the batch was written.
//  2. Twins go only at the start of such room, and only from the process that announced it.
//  3. Nothing else is written to the room's first twinBlocksMin blocks, nor to any of it by a later process.
//  4. So if the last whole batch announces room, the log is damaged unless a sector is blank that twins would have covered.
//
// One copy would do if disks wrote every sector whole or not at all. With two, a block that a
// power loss has spoilt leaves the other twin whole or partly blank, and a block that is damaged later loses nothing.
const (
	sectorBytes   = 512
	twinBlocksMin = 2
	// roomBytesMax bounds a pair of twins. Each of their blocks is written twice, and on a disk
	// of 125 MB/s more would take longer than a witness.
	roomBytesMax = 32 << 10
	// blankBytes is how much is made blank at a time.
	blankBytes = 256 << 10
)

// A role says what vouches for a batch.
type role byte

const (
	witnessed role = iota
	firstTwin
	secondTwin
)

// blank returns n bytes of s's pattern.
func (s *segment) blank(n int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, s.salt|1), n/8)
}

// place returns where in s a batch of n bytes would go, and whether as twins.
func (s *segment) place(n int) (at int, twins bool) {
	if twins = 2*n <= s.room; twins || s.room == 0 {
		return s.end, twins
	}
	return s.end + twinBlocksMin*blockBytes, false
}

// roomAfter returns the room that a batch which ends there may announce.
func (s *segment) roomAfter(end int) int {
	if room := min(s.blankEnd-end, roomBytesMax); room >= twinBlocksMin*blockBytes {
		return room
	}
	return 0
}

// blankAhead keeps up the room after a small batch that ends there. It returns how far s will be blank once it is synced.
func (l *Log) blankAhead(s *segment, end int) (blankEnd int, err error) {
	from := max(s.blankEnd, end)
	// A sparse segment is soon left, and might find the disk full.
	if !s.preallocated || from-end >= 2*roomBytesMax || from == s.size {
		return s.blankEnd, nil
	}
	if !bytes.HasPrefix(l.blank, s.blank(sectorBytes)) {
		l.blank = s.blank(min(blankBytes, s.size))
	}
	blank := l.blank[:min(len(l.blank), s.size-from)]
	_, err = l.file.WriteAt(blank, int64(from))
	return from + len(blank), err
}

// checkRoom returns nil only if what is in s's room shows that no twins with that serial were acknowledged.
func (s *segment) checkRoom(room []byte, serial uint64) error {
	if len(room) == 0 {
		return nil
	}
	covered := twinBlocksMin * blockBytes
	for at := 0; at < len(room); at += blockBytes {
		if b := batch(room[at:]); b.hasHeader(s.salt) && b.serial() == serial && b.role() != witnessed {
			covered = 2 * wholeBlocks(headerBytes+b.length())
		}
	}
	blank := s.blank(sectorBytes)
	for at := 0; at < min(covered, len(room)); at += sectorBytes {
		if bytes.HasPrefix(room[at:], blank) {
			return nil
		}
	}
	return fmt.Errorf("%w: batch %d is broken, and nothing shows that its write was cut short", codec.ErrCorrupt, serial)
}
