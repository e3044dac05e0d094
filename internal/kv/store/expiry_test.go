package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAnEntrySaysWhetherItsLeaseExpiredOrWasRevoked(t *testing.T) {
	l := newLeader()
	for id := range int64(4) {
		l.do(grant(id+1, 2+id/3*60))
	}
	for i, id := range []int64{2, 2, 3} {
		l.do(putLeased(fmt.Sprint(i), "", id))
	}
	l.records = nil
	l.pass(6000)
	l.do(Command{Kind: KindRevoke, Lease: 4})
	var got []string
	for _, r := range l.records {
		if ended, _ := LeasesEndedBy(r.Entry); len(ended) > 0 {
			fx, _ := decodeEffects(r.Effects)
			got = append(got, fmt.Sprint(ended, len(r.Changes), fx.expires))
		}
	}
	if want := []string{"[1] 0 true", "[2] 2 true", "[3] 1 true", "[4] 0 false"}; !slices.Equal(got, want) {
		t.Errorf("the leases, the number of keys, and whether they expired: %q, and not %q", got, want)
	}
}

// BenchmarkMassExpiry ends 100,000 leases with random ids and a key each, as a leader does.
func BenchmarkMassExpiry(b *testing.B) {
	l, random := newLeader(), rand.New(rand.NewPCG(1, 1))
	for i := range 100_000 {
		id := random.Int64()
		l.do(grant(id, 2))
		l.do(putLeased(fmt.Sprint("/machines/", i), "", id))
	}
	l.deadlines.start(l.State, l.now)
	l.now.Clock += 10_000
	for len(l.deadlines.byID) > 0 {
		l.log(l.deadlines.Housekeep(l.State, l.State, l.now))
	}
	l.records = nil
	b.ReportAllocs()
	for s := l.State; b.Loop(); {
		if s.Keys() == 0 {
			s = l.State
		}
		s.HousekeepingExceeds(l.now, 2048)
		s, _ = s.Apply(entry.Next(s.Position(), l.epoch, l.now, *s.Housekeep(l.now)))
	}
}
