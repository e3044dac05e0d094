// Package incoming reads the metadata of a gRPC call that is being served. gRPC's own way
// needs a map for each call and a copy for each look, which a small write cannot afford.
package incoming

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// Fields are metadata as they arrived: names, in lower case, and values by turns.
type Fields []string

// A Carrier is a context that has its call's Fields at hand.
type Carrier interface {
	IncomingFields() Fields
}

// Values is metadata.ValueFromIncomingContext for a name in lower case. The result must not be changed.
func Values(ctx context.Context, name string) (values []string) {
	carrier, ok := ctx.(Carrier)
	if !ok {
		return metadata.ValueFromIncomingContext(ctx, name)
	}
	for f := carrier.IncomingFields(); len(f) > 0; f = f[2:] {
		switch {
		case f[0] != name:
		case values == nil:
			values = f[1:2:2]
		default:
			values = append(values, f[1])
		}
	}
	return values
}

// Key is what gRPC asks a context for when it wants the incoming metadata, as a metadata.MD.
var Key = func() any {
	var asked keyRecorder
	metadata.FromIncomingContext(&asked)
	return asked.key
}()

type keyRecorder struct {
	context.Context
	key any
}

func (r *keyRecorder) Value(key any) any {
	r.key = key
	return nil
}
