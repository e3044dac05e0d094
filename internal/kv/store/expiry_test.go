package store

import (
	"fmt"
	"slices"
	"testing"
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
