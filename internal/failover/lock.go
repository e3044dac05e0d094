package failover

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// repeatingLock returns an Invoker for Lock and Campaign, whose attempts cannot share a request id.
//
// A caller's place in the queue is a key named after its lease. A later attempt finds that key, but must put
// it again, or the node that served the earlier attempt could still delete it as abandoned. So each attempt
// has its own id. That id is resolved before the next attempt is sent, which makes sure that it is never
// applied afterwards. Otherwise a paused node could wake up with the old attempt, and overwrite a proclaimed
// value or delete the key of a caller that still waits.
func (r *Retrier) repeatingLock(once Invoker) Invoker {
	ask := r.repeating(once)
	return func(ctx context.Context, method string, request, reply any) error {
		md, _ := metadata.FromOutgoingContext(ctx)
		md = metadata.Join(md) // makes a map if md is nil
		for loop := (retryLoop{retrier: r, method: method}); ; delete(md, extension.PlaceIDKey) {
			if len(md[extension.PlaceIDKey]) == 0 { // a proxy's caller may have given the first attempt an id
				id, err := r.NewID(ctx, ask)
				if err != nil {
					return err
				}
				md.Set(extension.PlaceIDKey, id)
			}
			err := once(metadata.NewOutgoingContext(loop.begin(ctx), md.Copy()), method, request, reply)
			if err == nil {
				return nil
			}
			if err := loop.again(ctx, err); err != nil {
				return err
			}
			// The error can be ignored. An id that is too old to resolve is also too old to be applied, and
			// any other failure will meet the next attempt too.
			_ = ask(ctx, requestid.ResolvePath, wrapperspb.String(md[extension.PlaceIDKey][0]), new(wrapperspb.Int64Value))
		}
	}
}
