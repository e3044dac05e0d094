package store

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

const (
	segmentReceiptsMin = 8
	// segmentReceiptsMax is large, because an id whose revision is seconds old is sought in every segment since.
	segmentReceiptsMax = 1 << (placeBits - 1)
	// receiptMemoryBytes is a packedReceipt, its two slots and its sender. Few have a sight too.
	receiptMemoryBytes = 24 + 8 + 16
)

// nonceSeed keeps clients from choosing ids that collide. It only moves receipts among slots, so no answer depends on it.
var nonceSeed = maphash.MakeSeed()

func hashNonce(nonce [16]byte) uint64 { return maphash.Comparable(nonceSeed, nonce) }

// A span is the receipts [from, to) of a segment.
type span struct {
	*segment
	from, to     int32
	lastRevision int64
}

// A segment's receipts are each written once, by the state that claims the
// place. A state that finds its next place taken (by an entry that was since
// truncated, say) starts another segment.
//
// Its receipts hold no pointers, so the collector never looks inside millions of receipts.
type segment struct {
	claimed         atomic.Int32
	revision, clock int64 // of its first receipt
	receipts        []packedReceipt
	senders         column[sender]
	sights          column[sight]
	sightPages      atomic.Int32
	// slots is a hash table with open addressing. A slot has some bits of the nonce's
	// hash, and in its low placeBits the receipt's index plus 1. An empty one is 0.
	slots []atomic.Uint32
}

const placeBits = 18

// A packedReceipt is a dedupRecord without its sender and its sight.
type packedReceipt struct {
	nonce [16]byte
	// rest has the refusal, the verdict's flags, and the revision and clock less the segment's.
	rest uint64
}

const (
	flagsShift    = 8
	revisionShift = flagsShift + 3
	revisionBits  = 24
	clockShift    = revisionShift + revisionBits
	clockBits     = 64 - clockShift
)

type sender struct {
	owner  uint64
	digest Digest
}

// newSegment returns a segment for about so many receipts, of which first is to be the first.
func newSegment(wanted int, first *dedupRecord) *segment {
	size := 1 << bits.Len(uint(min(max(wanted, segmentReceiptsMin), segmentReceiptsMax)-1))
	return &segment{
		revision: first.revision, clock: first.clock,
		receipts: make([]packedReceipt, size), senders: newColumn[sender](size), sights: newColumn[sight](size),
		slots: make([]atomic.Uint32, 2*size),
	}
}

func (s *segment) slot(probe uint64) *atomic.Uint32 {
	return &s.slots[probe&uint64(len(s.slots)-1)]
}

func hashTag(hash uint64) uint32 { return uint32(hash>>32) >> placeBits }

func (s *segment) at(i int) dedupRecord {
	p, from := &s.receipts[i], s.senders.get(i)
	flags := byte(p.rest >> flagsShift)
	return dedupRecord{
		nonce:     p.nonce,
		revision:  s.revision + int64(p.rest>>revisionShift%(1<<revisionBits)),
		clock:     s.clock + int64(p.rest>>clockShift),
		wrote:     flags&verdictWrote != 0,
		succeeded: flags&verdictSucceeded != 0,
		noOp:      flags&verdictNoOp != 0,
		refusal:   Refusal(p.rest),
		owner:     from.owner,
		digest:    from.digest,
		sight:     s.sights.get(i),
	}
}

func (s *span) len() int { return int(s.to - s.from) }

// add puts r after s's last receipt, if it fits the segment and the place is free.
func (s *span) add(r *dedupRecord) bool {
	if s.segment == nil || int(s.to) == len(s.receipts) {
		return false
	}
	revision, clock := uint64(r.revision-s.revision), uint64(r.clock-s.clock)
	if revision>>revisionBits != 0 || clock>>clockBits != 0 || !s.claimed.CompareAndSwap(s.to, s.to+1) {
		return false
	}
	flags := flag(r.wrote, verdictWrote) | flag(r.succeeded, verdictSucceeded) | flag(r.noOp, verdictNoOp)
	s.receipts[s.to] = packedReceipt{r.nonce, uint64(r.refusal) | uint64(flags)<<flagsShift | revision<<revisionShift | clock<<clockShift}
	s.senders.set(int(s.to), sender{r.owner, r.digest})
	if s.sights.set(int(s.to), r.sight) {
		s.sightPages.Add(1)
	}
	s.to, s.lastRevision = s.to+1, r.revision
	hash := hashNonce(r.nonce)
	probe := hash
	for s.slot(probe).Load() != 0 {
		probe++
	}
	s.slot(probe).Store(hashTag(hash)<<placeBits | uint32(s.to))
	return true
}

func (s *span) find(id RequestID, hash uint64, wanted func(*dedupRecord) bool) *dedupRecord {
	for probe := hash; ; probe++ {
		slot := s.slot(probe).Load()
		if slot == 0 {
			return nil
		}
		i := int32(slot%(1<<placeBits)) - 1
		if slot>>placeBits != hashTag(hash) || i < s.from || s.to <= i || s.receipts[i].nonce != id.Nonce {
			continue
		}
		if found := s.at(int(i)); found.revision >= id.Since && wanted(&found) {
			return &found
		}
	}
}
