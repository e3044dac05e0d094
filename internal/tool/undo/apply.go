package undo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A transaction stays well within the default limits on a request, unless one value is larger.
const (
	batchKeys  = 60 // each may have two guards
	batchBytes = 256 << 10
)

// overtakenMax bounds how often a batch is sent again because its guards have failed, with no key to blame.
const overtakenMax = 20

// refusal returns what is said of a key, if one may be to blame for err.
func refusal(err error) string {
	switch {
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return "without its lease"
	case errors.Is(err, rpctypes.ErrNoSpace): // later changes may make room
		return "refused by a store that was full"
	case status.Code(err) == codes.ResourceExhausted && strings.HasSuffix(err.Error(), rpctypes.ErrNoSpace.Error()):
		return "refused by a limit on its prefix"
	case errors.Is(err, rpctypes.ErrTooManyOps):
		return "too many operations, with its compare, for the nodes' --max-txn-ops"
	// A request that is far too large is refused by gRPC, before etcd's API sees it.
	case errors.Is(err, rpctypes.ErrRequestTooLarge), status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than max"):
		return "too large, with its compare, for the nodes' --max-request-bytes"
	}
	return ""
}

// Apply makes each change whose key is still as the plan saw it, and which the cluster takes. It names the others, and then fails.
func (p *Plan) Apply(ctx context.Context, out io.Writer) error {
	before, err := p.refresh(ctx)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	// A write may be applied though its answer never comes.
	fmt.Fprintf(out, "To take this back, undo to --revision %d.\n", before)
	a := applier{Plan: p, out: out}
	for left, keys := p.changes, batchKeys; len(left) > 0; {
		batch := left[:min(keys, nextBatch(left))]
		// A batch ends before a key that has an obstacle.
		if i := slices.IndexFunc(batch, func(c change) bool { return p.obstacle(c) != "" }); i == 0 {
			a.leave(p.obstacle(batch[0]), batch[0])
			left, a.overtaken = left[1:], 0
			continue
		} else if i > 0 {
			batch = batch[:i]
		}
		response, err := p.write(ctx, batch)
		switch why := refusal(err); {
		case requestid.IsOverRate(err): // it has waited at the node, unless many others do
			if err = wait.Sleep(ctx, time.Second); err == nil {
				continue
			}
		case why != "" && len(batch) > 1:
			keys = len(batch) / 2
			continue
		case why != "":
			a.leave(why, batch[0])
			err = nil
		case err == nil && !response.Succeeded:
			if err = a.lookAgain(ctx); err == nil {
				continue
			}
		case err == nil:
			err = a.settle(ctx, batch, response)
		}
		if err != nil {
			return fmt.Errorf("stopped at %q, with at least %d keys put back: %w. To go on, run it again with --revision %d", batch[0].key, a.written, err, p.past.Revision())
		}
		left, keys = left[len(batch):], min(2*keys, batchKeys)
	}
	fmt.Fprintf(out, "Put back %d keys.\n", a.written)
	if skipped := len(p.changes) - a.written; skipped > 0 {
		err = fmt.Errorf("%d keys were left alone. To try them again, run it with --revision %d", skipped, p.past.Revision())
	}
	return errors.Join(err, p.Incomplete())
}

// refresh learns what no compare can see, and may have happened while the plan was being read. It returns the present revision.
func (p *Plan) refresh(ctx context.Context) (int64, error) {
	if err := p.followLeases(ctx); err != nil {
		return 0, err
	}
	now, err := p.get(ctx, p.prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return now.Header.Revision, p.deleted.catchUp(ctx, now.Header.Revision)
}

// An applier counts and names what becomes of a plan's changes.
type applier struct {
	*Plan
	out       io.Writer
	written   int
	overtaken int // batches in a row
}

func (a *applier) leave(why string, c change) {
	fmt.Fprintf(a.out, "%s, and left alone: %q\n", why, c.key)
}

// settle goes through the outcome of a batch whose guards held.
func (a *applier) settle(ctx context.Context, batch []change, response *clientv3.TxnResponse) error {
	for i, c := range batch {
		if response.Responses[i].GetResponseTxn().GetSucceeded() {
			a.written++
		} else {
			a.leave("changed meanwhile", c)
		}
	}
	a.overtaken = 0
	return a.deleted.catchUp(ctx, response.Header.Revision)
}

// lookAgain learns why a batch's guards failed, so that it can be sent again without the keys that are to blame.
func (a *applier) lookAgain(ctx context.Context) error {
	if a.overtaken++; a.overtaken > overtakenMax {
		return errors.New("the cluster deletes keys too fast to show that these have not been made and deleted meanwhile")
	}
	_, err := a.refresh(ctx)
	return err
}

// guards returns the conditions for a whole batch: that nothing has happened to it which the plan has yet to learn.
func (p *Plan) guards(batch []change) (all []clientv3.Cmp) {
	leases := map[int64]bool{0: true}
	for _, c := range batch {
		if c.missingAt != 0 {
			all = append(all, clientv3.FromCompare(store.NotDeletedAfter(c.key, p.deleted.through)))
		}
		if !leases[c.lease()] {
			all, leases[c.lease()] = append(all, clientv3.FromCompare(store.NotGrantedAfter(c.key, c.lease(), p.leasesRead))), true
		}
	}
	return all
}

func nextBatch(changes []change) (n int) {
	for size := 0; n < min(len(changes), batchKeys); n++ {
		if size += 4 * len(changes[n].key); changes[n].past != nil {
			size += changes[n].past.Value.Len()
		}
		if n > 0 && size > batchBytes {
			break
		}
	}
	return n
}

// write gives each change a transaction of its own inside one, so that a key which has changed holds back no other.
func (p *Plan) write(ctx context.Context, batch []change) (*clientv3.TxnResponse, error) {
	var guarded []clientv3.Op
	for _, c := range batch {
		op := clientv3.OpDelete(string(c.key))
		if c.past != nil {
			value, err := p.pastValue(ctx, c)
			if err != nil {
				return nil, err
			}
			op = clientv3.OpPut(string(c.key), string(value), clientv3.WithLease(clientv3.LeaseID(c.past.Lease)))
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(string(c.key)), "=", c.seen)
		guarded = append(guarded, clientv3.OpTxn([]clientv3.Cmp{unchanged}, []clientv3.Op{op}, nil))
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return p.live.Txn(ctx).If(p.guards(batch)...).Then(guarded...).Commit()
}
