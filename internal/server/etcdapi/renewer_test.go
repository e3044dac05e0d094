package etcdapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

func TestOnlyRoutineRenewalsWaitForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := renewer{pressed: make(chan struct{}, 1)}
		add := func(leases int, routine bool) {
			q.add(&renewalRound{routine: routine}, store.Renewal{Leases: make([]int64, leases)}, 0, nil)
		}
		expect := func(claim string, leases int, after time.Duration) {
			t.Helper()
			began := time.Now()
			if b := q.next(); b.leases != leases || time.Since(began) != after {
				t.Errorf("%s: %d leases left after %v", claim, b.leases, time.Since(began))
			}
		}
		add(1, true)
		expect("on a quiet node nothing waits", 1, 0)
		add(1, true)
		time.AfterFunc(routineGap/2, func() { add(1, true) })
		expect("the next ones go together", 2, routineGap)
		add(1, true)
		time.AfterFunc(routineGap/2, func() { add(1, false) })
		expect("one that is awaited takes them along", 2, routineGap/2)
		add(1, false)
		expect("it never waits", 1, 0)
		add(batchLeasesMax, true)
		add(1, true)
		expect("nor does a full batch", batchLeasesMax, 0)
		expect("but what is left over does", 1, routineGap)
		if q.next() != nil || !q.add(new(renewalRound), store.Renewal{}, 0, nil) {
			t.Error("an empty renewer is still busy")
		}
	})
}
