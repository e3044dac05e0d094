package transport

import (
	"testing"
	"time"
)

func TestAStreamIsBusyWithAPartOfABatchOrWithManyBytesButNotWithHeartbeats(t *testing.T) {
	for name, c := range map[string]struct {
		bytes            int64
		batchEnded, busy bool
	}{
		"heartbeats":         {100, true, false},
		"nothing":            {0, false, false},
		"a part of a batch":  {100, false, true},
		"many whole batches": {busyBytes, true, true},
	} {
		began := time.Now()
		m := streamMeter{since: began, batchEnded: c.batchEnded}
		if m.check(began.Add(sendingInterval/2), c.bytes) {
			t.Errorf("%s: busy before the interval has ended", name)
		}
		if got := m.check(began.Add(sendingInterval), c.bytes); got != c.busy {
			t.Errorf("%s: busy is %v", name, got)
		}
		if m.check(began.Add(2*sendingInterval), c.bytes) {
			t.Errorf("%s: busy with no more bytes", name)
		}
	}
}
