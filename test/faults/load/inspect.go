package load

import (
	"context"
	"fmt"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const listPageKeys = 2000

// Inspect records all that a node will show: every key, now and at the oldest
// revision that it keeps, and every change between. The node need not be one of
// the load's, and if it is stale it may hold only a prefix of the history. It
// returns the node's revision.
func (l *Load) Inspect(ctx context.Context, address string, stale bool) (int64, error) {
	return l.inspect(ctx, direct(address), stale)
}

func (l *Load) inspect(ctx context.Context, route Route, stale bool) (int64, error) {
	e, err := route.dial(ctx)
	if err != nil {
		return 0, err
	}
	defer e.close()
	read := func(keys record.Range, at, limit int64) (*record.Op, error) {
		return l.insist(ctx, e, func() *request {
			r := get(keys, at)
			r.Then[0].Limit, r.Stale = limit, stale
			return r
		})
	}
	present, err := read(everything, 0, 1)
	if err != nil {
		return 0, err
	}
	first, err := read(everything, 1, 1)
	if err != nil {
		return 0, err
	}
	oldest, err := l.replayAll(ctx, e, first.Outcome == record.Compacted, present.Revision)
	if err != nil {
		return 0, err
	}
	for _, at := range []int64{oldest, present.Revision} {
		for keys := everything; ; {
			page, err := read(keys, at, listPageKeys)
			if err != nil {
				return 0, err
			}
			if page.Outcome != record.Confirmed {
				return 0, fmt.Errorf("revision %d could be watched, but not read: %v", at, page)
			}
			kvs := page.Results[0].KVs
			if len(kvs) < listPageKeys {
				break
			}
			keys.Key = kvs[len(kvs)-1].Key + "\x00"
		}
	}
	return present.Revision, nil
}

// replayAll watches everything through a revision, and returns the oldest
// revision from which it could.
func (l *Load) replayAll(ctx context.Context, e *endpoint, compacted bool, through int64) (oldest int64, err error) {
	if through == 1 {
		return 1, nil
	}
	enough := func(w *record.Watch) bool { return next(w) > through }
	w := l.open(record.Watch{Endpoint: e.address, Range: everything, Start: 1, Previous: true, Doomed: compacted})
	l.watch(ctx, e.client, w, enough)
	if compacted {
		w = l.open(record.Watch{Endpoint: e.address, Range: everything, Start: next(w), Previous: true})
		l.watch(ctx, e.client, w, enough)
	}
	if !enough(w) {
		return 0, fmt.Errorf("%v ended at revision %d, short of %d", w, next(w), through)
	}
	return w.Start, nil
}
