package history

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/cairn-kv/cairn/internal/base/yield"
)

// With more than decodersMax, or a quarter of the cores, a burst of blocks leaves none for the writes.
const decodersMax = 4

// decoders bound the cores that decompress for all readers.
type decoders struct{ places *semaphore.Weighted }

func newDecoders() decoders {
	return decoders{semaphore.NewWeighted(int64(min(max(1, runtime.GOMAXPROCS(0)/4), decodersMax)))}
}

// do runs work in its turn, unless ctx ends first.
func (d decoders) do(ctx context.Context, work func()) error {
	if err := d.places.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.places.Release(1)
	yield.Yield()
	work()
	return nil
}
