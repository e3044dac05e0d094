package undo

import (
	"context"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A transaction stays well within the default limits on a request, unless one value is larger.
const (
	batchKeys  = 64
	batchBytes = 256 << 10
)

// refusals are the errors for which one key may be to blame, with what is said of it.
var refusals = map[error]string{
	rpctypes.ErrLeaseNotFound:   "without its lease",
	rpctypes.ErrRequestTooLarge: "too large, with its compare, for the nodes' --max-request-bytes",
}

// Apply makes each change whose key is still as the plan saw it, and which the cluster takes. It names the others, and then fails.
func (p *Plan) Apply(ctx context.Context, out io.Writer) error {
	written := 0
	for left, keys := p.changes, batchKeys; len(left) > 0; {
		batch := left[:min(keys, nextBatch(left))]
		response, err := p.write(ctx, batch)
		known, _ := errors.AsType[rpctypes.EtcdError](err)
		switch why, refused := refusals[known]; {
		case refused && len(batch) > 1:
			keys = len(batch) / 2
			continue
		case refused:
			fmt.Fprintf(out, "%s, and left alone: %q\n", why, batch[0].key)
		case err != nil:
			return fmt.Errorf("stopped at %q, with at least %d keys put back: %w. To go on, run it again with --revision %d", batch[0].key, written, err, p.past.Revision())
		default:
			for i, r := range response.Responses {
				if !r.GetResponseTxn().GetSucceeded() {
					fmt.Fprintf(out, "changed meanwhile, and left alone: %q\n", batch[i].key)
				} else if written++; written == 1 {
					fmt.Fprintf(out, "To take this back, undo to --revision %d.\n", response.Header.Revision-1)
				}
			}
		}
		left, keys = left[len(batch):], min(2*keys, batchKeys)
	}
	fmt.Fprintf(out, "Put back %d keys.\n", written)
	if skipped := len(p.changes) - written; skipped > 0 {
		return fmt.Errorf("%d keys were left alone. To try them again, run it with --revision %d", skipped, p.past.Revision())
	}
	return nil
}

func nextBatch(changes []change) (n int) {
	for size := 0; n < min(len(changes), batchKeys); n++ {
		if size += 2 * len(changes[n].key); changes[n].past != nil {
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
	return p.live.Txn(ctx).Then(guarded...).Commit()
}
