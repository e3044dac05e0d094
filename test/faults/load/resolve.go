package load

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/outcome"
	"github.com/cairn-kv/cairn/internal/store"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// retryTimeout is how long a repeat or a Resolve waits before trying another node.
const retryTimeout = 2 * time.Second

// sendWithID sends a write under a request id, and often gives up on it while
// it is in flight. It then learns the outcome from any node, by repeating the
// write or by Resolve. The record shows one operation, with its final answer.
func (l *Load) sendWithID(e *endpoint, r *request) *record.Op {
	id := store.RequestID{Since: l.Revision()}
	crand.Read(id.Nonce[:])
	r.Endpoint, r.Call = e.address, l.Now()

	ctx, cancel := context.WithTimeout(l.ctx, 100*time.Microsecond<<rand.N(12))
	err := r.perform(outcome.Attach(ctx, id, false), e.client)
	cancel()
	for outcomeOf(err) == record.Unknown && status.Code(err) != status.Code(outcome.ErrTooOld) && sleep(l.ctx, rand.N(retryInterval)>>rand.N(8)) {
		e = l.anyEndpoint()
		ctx, cancel := context.WithTimeout(l.ctx, retryTimeout)
		if rand.N(2) == 0 {
			err = r.perform(outcome.Attach(ctx, id, true), e.client)
		} else {
			err = r.resolve(ctx, e, id)
		}
		cancel()
	}
	r.conclude(l.Now(), err)
	if r.Resolved && r.Revision == 0 {
		r.Outcome, r.Error = record.Refused, "resolved as never"
	}
	return l.keep(r.Op)
}

func (r *request) resolve(ctx context.Context, e *endpoint, id store.RequestID) error {
	var revision wrapperspb.Int64Value
	method := "/" + outcome.Service + "/" + outcome.ResolveMethod
	err := e.client.ActiveConnection().Invoke(ctx, method, wrapperspb.String(outcome.FormatID(id)), &revision)
	r.Resolved, r.Revision = err == nil, revision.Value
	return err
}
