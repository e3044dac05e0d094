package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

const (
	// A new filter is made after interestPause at the earliest, and later as far as it would take over interestRate to send.
	interestPause = 10 * time.Millisecond
	interestRate  = 1 << 20 // bytes a second
	// A key that is read is remembered for one or two generations, which end at readKeysMax keys or after readKeysTime.
	readKeysMax  = 4096
	readKeysTime = time.Minute
)

// interests are the keys whose large values a light node wants: those that are watched, and those
// whose new values it has had to fetch more than once. It is safe for concurrent use.
type interests struct {
	changed chan struct{}

	mu         sync.Mutex // guards the rest
	watched    map[interest.Prefix]int
	read, past map[interest.Prefix]bool // true from the second time
	since      time.Time
}

func newInterests() *interests {
	return &interests{changed: make(chan struct{}, 1), watched: map[interest.Prefix]int{}}
}

// noteWatch counts a watch that begins, with 1, or ends, with -1.
func (in *interests) noteWatch(r entry.KeyRange, by int) {
	prefix := interest.Covering(r)
	in.mu.Lock()
	defer in.mu.Unlock()
	before := in.watched[prefix]
	if in.watched[prefix] = before + by; before+by == 0 {
		delete(in.watched, prefix)
	}
	if before == 0 || before+by == 0 {
		wait.Wake(in.changed)
	}
}

// noteFetch is for a reader that has had to wait for a key's new value.
func (in *interests) noteFetch(key []byte) {
	prefix := interest.PrefixOf(key)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.read == nil || len(in.read) >= readKeysMax || time.Since(in.since) >= readKeysTime {
		in.read, in.past, in.since = map[interest.Prefix]bool{}, in.read, time.Now()
		wait.Wake(in.changed)
	}
	wanted, again := in.read[prefix]
	_, before := in.past[prefix]
	if in.read[prefix] = again || before; in.read[prefix] && !wanted {
		wait.Wake(in.changed)
	}
}

func (in *interests) prefixes() []interest.Prefix {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := slices.AppendSeq(make([]interest.Prefix, 0, len(in.watched)), maps.Keys(in.watched))
	for _, generation := range [...]map[interest.Prefix]bool{in.read, in.past} {
		for prefix, wanted := range generation {
			if wanted {
				all = append(all, prefix)
			}
		}
	}
	return all
}

// follow passes set a filter at first, and after each change, until ctx ends.
func (in *interests) follow(ctx context.Context, set func(*interest.Filter)) {
	for {
		filter := interest.NewFilter(in.prefixes())
		set(filter)
		_ = wait.Sleep(ctx, interestPause+time.Duration(filter.Bytes())*time.Second/interestRate)
		select {
		case <-in.changed:
		case <-ctx.Done():
			return
		}
	}
}

// shareInterests keeps the replica told of them, if this node has started as a light one.
func (m *member) shareInterests(ctx context.Context) {
	if m.interests != nil {
		m.interests.follow(ctx, func(f *interest.Filter) { m.do(func() { m.replica.SetInterest(f) }) })
	}
}
