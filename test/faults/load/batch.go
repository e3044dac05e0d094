package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const (
	// A transaction of a batch stays below etcd's limits of 128 operations and 1.5 MiB.
	batchTxnKeys  = 100
	batchTxnBytes = 500_000
	batchWriters  = 4
)

// A Batch is many keys with one prefix and one key lease, so that they can all be
// removed at one revision. Its requests are recorded like any others.
type Batch struct {
	load         *Load
	keys         record.Range
	lease        int64
	written      atomic.Int64
	stopRenewing context.CancelFunc
}

// NewBatch grants the key lease of an empty batch, and keeps renewing it.
func (l *Load) NewBatch(ctx context.Context, ttl time.Duration) (*Batch, error) {
	b := &Batch{load: l}
	_, err := l.insist(ctx, l.anyEndpoint(), func() *request {
		b.lease = l.serial.Add(1)
		return &request{Op: record.Op{Kind: record.Grant, Lease: b.lease, TTL: ttl}}
	})
	if err != nil {
		return nil, err
	}
	b.keys = prefix(fmt.Sprintf("%sbatch-%d/", leasedKeys, b.lease))
	renewing, stop := context.WithCancel(l.finishing)
	b.stopRenewing = stop
	l.senders.Go(func() {
		for sleep(renewing, leaseTTL/6) {
			l.senders.Go(func() {
				l.send(l.anyEndpoint(), &request{Op: record.Op{Kind: record.Renew, Lease: b.lease, TTL: ttl}})
			})
		}
	})
	return b, nil
}

// Fill adds at least so many keys, unless the store turns out to be full first.
func (b *Batch) Fill(ctx context.Context, keys, valueBytes int) error {
	perTxn, goal := max(1, min(batchTxnKeys, batchTxnBytes/valueBytes)), b.written.Load()+int64(keys)
	writers, ctx := errgroup.WithContext(ctx)
	for range batchWriters {
		writers.Go(func() error {
			for b.written.Load() < goal {
				switch op := b.load.sendWithin(ctx, b.load.anyEndpoint(), b.puts(perTxn, valueBytes)); {
				case op.Outcome == record.Confirmed:
					b.written.Add(int64(perTxn))
				case op.NoSpace:
					return nil
				case op.Outcome == record.NoLease || !sleep(ctx, retryInterval):
					return fmt.Errorf("gave up after %v", op)
				}
			}
			return nil
		})
	}
	return writers.Wait()
}

func (b *Batch) puts(keys, valueBytes int) *request {
	r := &request{Op: record.Op{Kind: record.Txn, Lease: b.lease}}
	for range keys {
		b.load.addPutOf(r, fmt.Sprintf("%s%09d", b.keys.Key, b.load.serial.Add(1)), valueBytes)
	}
	return r
}

// Delete sends one deletion of the batch's range, and does not wait for the answer.
func (b *Batch) Delete(address string) {
	b.remove(address, single(record.Step{Kind: record.Delete, Range: b.keys}))
}

// Revoke sends one revocation of the batch's key lease, and does not wait for the answer.
func (b *Batch) Revoke(address string) {
	b.remove(address, &request{Op: record.Op{Kind: record.Revoke, Lease: b.lease}})
}

// remove leaves the keys to expire if r does not apply.
func (b *Batch) remove(address string, r *request) {
	b.Abandon()
	b.load.senders.Go(func() { b.load.send(b.load.endpoint(address), r) })
}

// Abandon stops renewing the batch's key lease.
func (b *Batch) Abandon() { b.stopRenewing() }

// AwaitGone waits until a read finds none of the batch's keys.
func (b *Batch) AwaitGone(ctx context.Context) error { return b.load.awaitEmpty(ctx, b.keys) }
