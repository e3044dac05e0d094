package failover

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// A node answers the losers of a contested key one at a time. Such a write is not slow for want of capacity, so it
// must take no room behind a gate from those that can succeed. Nor may its copy's time limit cut its wait short, since it would only lose again.

// contests are the keys on which a compare-and-set has lately lost. The zero value is ready.
type contests struct {
	mu sync.Mutex
	// These have the longest time of a loss, by the hash of its key, in the present period and in the one before.
	newer, older map[uint64]time.Duration
	began        time.Time
}

const (
	contestPeriod = extension.LoserWaitMax
	// A copy is given lossFactor times what a loss has taken. A node uses half of that.
	lossFactor = 6
)

func swapKeyOf(request any) (hash uint64, ok bool) {
	txn, _ := request.(*pb.TxnRequest)
	swap := extension.SwapOf(txn)
	return xxhash.Sum64(swap.GetKey()), swap != nil
}

// noteLoss follows a transaction that has not succeeded, and reports whether that was a plain compare-and-set.
func (c *contests) noteLoss(request any, took time.Duration) bool {
	key, ok := swapKeyOf(request)
	if !ok {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forget(); c.newer == nil {
		c.newer, c.began = map[uint64]time.Duration{}, time.Now()
	}
	c.newer[key] = max(c.newer[key], took, 1)
	return true
}

// lossTook returns 0 unless the request is a compare-and-set of a contested key.
func (c *contests) lossTook(request any) time.Duration {
	key, ok := swapKeyOf(request)
	if !ok {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget()
	return max(c.newer[key], c.older[key])
}

func (c *contests) forget() {
	for (c.newer != nil || c.older != nil) && time.Since(c.began) >= contestPeriod {
		c.older, c.newer, c.began = c.newer, nil, c.began.Add(contestPeriod)
	}
}

// IsContested reports whether a request may wait at its node, as one of a key's losers.
func (c *Channel) IsContested(request any) bool { return c.retrier.contests.lossTook(request) > 0 }

// noteWrite takes the time of a write that has ended. failed says that its compares have.
func (r *Retrier) noteWrite(request any, failed bool, took time.Duration) {
	if !failed || !r.contests.noteLoss(request, took) {
		r.lastWriteTook.Store(int64(took))
	}
}
