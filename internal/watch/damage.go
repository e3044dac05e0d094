package watch

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// etcd's Go client drops the reason for which a watch was canceled, and only closes its channel. It does pass on why one was
// refused. So such a client is made to resume its stream, and the hub remembers the watches that damage has ended, to refuse them.

const (
	// casualtiesMax is more than a fleet has watches, and takes about 10 MB.
	casualtiesMax = 1 << 16
	// casualtyKept is time for a client to try each node. After it the bucket is read again, which may have been mended.
	casualtyKept = time.Minute
)

// A casualty is a watch that could not go on, if it starts from one revision through another.
type casualty struct {
	from, stuckAt int64
	damage        error
	at            time.Time
}

func (c casualty) isOver() bool { return time.Since(c.at) >= casualtyKept }

// A watchKind is a digest of all that decides which events a watch gets, and what they hold.
type watchKind [sha256.Size]byte

func (r *Request) kind() watchKind {
	keys := codec.AppendBytes(codec.AppendBytes(nil, r.Range.Start), r.Range.End)
	return sha256.Sum256(fmt.Append(keys, r.PrevKV, r.NoPut, r.NoDelete))
}

type casualties struct {
	mu     sync.Mutex // guards all
	byKind map[watchKind][]casualty
	noted  int // since byKind was made
}

// DamageReason is what a client is told of damage that its watch has met.
func DamageReason(damage error) string {
	return string(bytes.ToValidUTF8(fmt.Append(nil, "cairn: cannot read the history: ", damage), []byte("?")))
}

// noteCasualty needs the stream's lock.
func (s *Stream) noteCasualty(w *watcher, stuckAt int64, damage error) {
	if damage == nil || !s.HidesReasons {
		return
	}
	all, kind := &s.hub.casualties, w.kind()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.noted++; all.byKind == nil || all.noted > casualtiesMax {
		all.byKind, all.noted = map[watchKind][]casualty{}, 1
	}
	// A watch from the present that has had no event is resumed at the revision of its creation, and not after.
	c := casualty{max(w.offered, 1), stuckAt, damage, time.Now()}
	all.byKind[kind] = append(slices.DeleteFunc(all.byKind[kind], func(old casualty) bool {
		if old.stuckAt == stuckAt {
			c.from = min(c.from, old.from)
		}
		return old.stuckAt == stuckAt || old.isOver()
	}), c)
}

// repeats returns the damage that has just ended a watch like r, or nil.
func (s *Stream) repeats(r *Request) error {
	all := &s.hub.casualties
	all.mu.Lock()
	defer all.mu.Unlock()
	if !s.HidesReasons || len(all.byKind) == 0 {
		return nil
	}
	for _, c := range all.byKind[r.kind()] {
		if !c.isOver() && c.from <= r.Start && r.Start <= c.stuckAt {
			return c.damage
		}
	}
	return nil
}
