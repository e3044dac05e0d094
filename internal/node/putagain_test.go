package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// The member does not run, so no voter ever answers.
func TestALeaderWithoutItsVotersDoesNotGoOnFromAHeadThatWasStoredAgain(t *testing.T) {
	const away = time.Minute
	for name, c := range map[string]struct {
		age     time.Duration // of the head in the store
		voters  int
		records time.Duration // how much older than the head they are
		refused bool
	}{
		"it has stood since":             {away, 3, 0, false},
		"its time is rounded up":         {away - storeClockGrain/2, 3, 0, false},
		"it has been put back":           {away / 2, 3, 0, true},
		"the records were left alone":    {away / 2, 3, away / 2, false},
		"there is no other voter to ask": {away / 2, 1, 0, false},
	} {
		m := joinAlone(t)
		defer m.log.Close()
		m.Protocol.BucketTimeout = time.Millisecond
		var ended error
		m.end = func(cause error) { ended = cause }
		h := *m.head.Load()
		h.Holder, h.Voters = m.Protocol.Self, head.Voters{m.Protocol.Self, {Name: "x"}, {Name: "y"}}[:c.voters]
		h.SetReplicas(c.voters)
		m.head.Store(&h)
		now := time.Now()
		m.bucket = memory.New(func() time.Time { return now })
		for _, v := range h.Voters {
			archivetest.Must(m.bucket.Put(t.Context(), objname.Node(h.Cluster, v.Name), nil, bucket.Condition{}))
		}
		now, m.archive = now.Add(c.records), archive.New(m.bucket, archive.Options{})
		archivetest.Must(m.bucket.Put(t.Context(), objname.Head, h.Encode(), bucket.Condition{}))
		stored, known := m.headStoredAt(t.Context()), monotonic()-away
		m.storeClock.reading.Store(&clockReading{showed: time.Duration(stored.Add(c.age - away).UnixNano()), from: known, to: known})
		m.storeClock.headKnown.Store(int64(known))

		answer := make(chan error, 1)
		m.requests = nil
		(*env)(m).ReadHead(func(_ head.Version, err error) { answer <- err })
		read := m.requests[0]
		m.inbox = nil
		err := whileStepping(m, func() error { read(t.Context()); return <-answer })
		if (err != nil) != c.refused || errors.Is(ended, errPutAgain) != c.refused {
			t.Errorf("%s: got %v, and it has ended with %v", name, err, ended)
		}
	}
}
