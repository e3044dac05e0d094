package failover

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/mem"
)

// BenchmarkAddressedEncoding does what gRPC does for each request because the connection has a compressor.
func BenchmarkAddressedEncoding(b *testing.B) {
	for _, size := range []int{256, 8 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			pool, in := mem.DefaultBufferPool(), mem.BufferSlice{mem.SliceBuffer(make([]byte, size))}
			for b.Loop() {
				var out mem.BufferSlice
				whole := in.MaterializeToBuffer(pool)
				_ = addressedEncoding{}.Do(mem.NewWriter(&out, pool), whole.ReadOnlyData())
				whole.Free()
				out.Free()
			}
		})
	}
}
