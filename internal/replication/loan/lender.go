package loan

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// pieceBytes takes a few milliseconds to encode, and far longer to send than a call takes to open.
const pieceBytes = 2 << 20

// A Lender answers borrowers. It is safe for concurrent use.
type Lender struct {
	Cluster uint64
	Archive *archive.Archive
	// Offer returns what this node would lend the named one, or nil.
	Offer func(borrower string) *Loan
	// Records returns the first few of those between two entries, as for a chunk, or nil if they have left memory.
	Records func(after entry.Position, through entry.Index) []entry.Record
	// LogLacks, unless it is nil, reports whether the log is sure not to have the entry that follows after.
	LogLacks func(after entry.Position) bool
	// PieceBytes, unless it is 0, is about how much of a state goes in one answer.
	PieceBytes int
	// BacklogBytes, unless it is 0, is how much of the backlog does.
	BacklogBytes int

	mu   sync.Mutex
	lent map[string]*lentState // by borrower, until its last key is sent
}

type lentState struct {
	*store.State
	meta []byte
	idle bool // since the last Expire; mu guards it
}

// Answer returns nothing for a question that it cannot read or answer.
func (l *Lender) Answer(ctx context.Context, question []byte) []byte {
	r := codec.NewReader(question)
	kind, borrower, at := r.Byte(), string(r.Bytes()), entry.ReadPosition(&r)
	switch kind {
	case askOffer:
		if r.Finish() == nil {
			return l.offer(borrower)
		}
	case askMeta:
		if from, s := r.Uvarint(), l.find(borrower, at); r.Finish() == nil && s != nil && from < uint64(len(s.meta)) {
			return s.meta[from:min(len(s.meta), int(from)+l.pieceBytes())]
		}
	case askKeys:
		if from, s := r.Bytes(), l.find(borrower, at); r.Finish() == nil && s != nil {
			return l.keys(borrower, s, from)
		}
	case askBacklog:
		if after, offset := entry.ReadPosition(&r), r.Uvarint(); r.Finish() == nil {
			return l.backlog(ctx, after, at.Index, offset)
		}
	case askLacks:
		if r.Finish() == nil && l.lacks(ctx, at) {
			return codec.AppendBool(nil, true)
		}
	}
	return nil
}

// Expire lets go of the states that nobody has asked for since its last call.
func (l *Lender) Expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for borrower, s := range l.lent {
		if s.idle {
			delete(l.lent, borrower)
		}
		s.idle = true
	}
}

func (l *Lender) pieceBytes() int { return cmp.Or(l.PieceBytes, pieceBytes) }

func (l *Lender) backlogBytes() int { return cmp.Or(l.BacklogBytes, backlogBytes) }

func (l *Lender) offer(borrower string) []byte {
	loan := l.Offer(borrower)
	if loan == nil {
		return nil
	}
	s := &lentState{State: loan.State, meta: loan.State.AppendMeta(nil)}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lent == nil {
		l.lent = map[string]*lentState{}
	}
	l.lent[borrower] = s
	b := codec.AppendBytes(codec.AppendBytes(nil, loan.Head.Encode()), loan.Head.ETag)
	b = entry.AppendPosition(codec.AppendBytes(b, loan.Note), s.Position())
	return binary.AppendUvarint(b, uint64(len(s.meta)))
}

func (l *Lender) find(borrower string, at entry.Position) *lentState {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.lent[borrower]
	if s == nil || s.Position() != at {
		return nil
	}
	s.idle = false
	return s
}

func (l *Lender) keys(borrower string, s *lentState, from []byte) []byte {
	var b []byte
	more := false
	_ = s.Ascend(entry.KeyRange{Start: from}, func(kv *entry.KeyValue) bool { // a State never fails
		b = entry.AppendVersion(codec.AppendBytes(b, kv.Key), kv)
		more = len(b) >= l.pieceBytes()
		return !more
	})
	if !more {
		l.mu.Lock()
		delete(l.lent, borrower)
		l.mu.Unlock()
	}
	return append(codec.AppendBool(nil, more), b...)
}
