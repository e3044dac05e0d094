package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// retryTimeout is how long a repeat or a Resolve waits before trying another node.
const retryTimeout = 2 * time.Second

// sendImpatiently writes through Cairn's own client, and often gives up while
// the write is in flight. It then learns the outcome from any node, by repeating
// the write or by Resolve. The record shows one operation, with its last answer.
func (l *Load) sendImpatiently(e *endpoint, r *request) {
	r.Endpoint, r.Call = e.address, l.Now()
	ctx, cancel := context.WithTimeout(l.ctx, 100*time.Microsecond<<rand.N(12))
	err := r.perform(ctx, e.once.Client)
	unknown, inDoubt := errors.AsType[*client.UnknownError](err)
	r.Impatient = !inDoubt
	r.CalledOff = !inDoubt && err != nil && errors.Is(err, ctx.Err())
	cancel()
	fenceSent := false
	for inDoubt && !errors.Is(err, client.ErrTooOld) && sleep(l.ctx, rand.N(retryInterval)>>rand.N(8)) {
		ctx, cancel := context.WithTimeout(l.ctx, retryTimeout)
		if once := l.anyEndpoint().once; rand.N(2) == 0 {
			err = r.perform(client.WithID(ctx, unknown.ID), once.Client)
			_, inDoubt = errors.AsType[*client.UnknownError](err)
			r.CalledOff = fenceSent && requestid.IsRefused(err) && status.Code(err) == codes.Aborted
		} else {
			r.Revision, err = once.Resolve(ctx, unknown.ID)
			r.Resolved, inDoubt = err == nil, err != nil
			r.CalledOff, fenceSent = r.Resolved && r.Revision == 0, true
		}
		cancel()
	}
	r.conclude(l.Now(), err)
	switch {
	case inDoubt:
		r.Outcome = record.Unknown
	case r.Resolved && r.Revision == 0:
		r.Outcome, r.Error = record.Refused, "resolved as never"
	case err != nil:
		r.Outcome = record.Refused // as that client promises of every other error
	}
	l.keep(r.Op)
}
