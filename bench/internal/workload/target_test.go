package workload

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

func TestTheTargetsTrafficHasTheStatedSizeAndKeepsTheHotKeys(t *testing.T) {
	plain := New("/bench/", 10)
	play := func(f *Fleet) (bytesAWrite, hottest float64, shares [3]float64) {
		const writes = 1_000_000
		updates := make([]float64, f.Keys())
		for n, traffic := 0, f.Traffic(1); n < writes; {
			op := traffic.Next()
			n, shares[op.Kind] = n+op.Writers, shares[op.Kind]+float64(op.Writers)/writes
			if op.Kind != Delete {
				bytesAWrite += float64(op.Writers) * float64(f.sizes[op.Key]) / writes
			}
			if op.Kind == Update {
				updates[op.Key] += float64(op.Writers)
				hottest = max(hottest, updates[op.Key])
			}
		}
		return bytesAWrite, hottest, shares
	}
	_, hottestBefore, _ := play(plain)
	size, hottest, shares := play(plain.WithChurn())
	within(t, "bytes a write", size, 0.95*TargetWriteBytesMean, 1.05*TargetWriteBytesMean)
	within(t, "writes of the hottest key", hottest, 0.9*hottestBefore, 1.1*hottestBefore)
	within(t, "creations", shares[Create], 0.045, 0.055)
	within(t, "deletions", shares[Delete], 0.045, 0.055)
}

func TestOnlyFirstValuesAreCut(t *testing.T) {
	cut := tenth.WithFirstValuesWithin(100e6)
	var first, later int
	for k := range Key(cut.Keys()) {
		first, later = first+cut.Size(k, Tag(k+1)), later+cut.Size(k, Tag(cut.Keys()+1))
	}
	within(t, "first values", float64(first), 99.9e6, 100e6)
	within(t, "later values", float64(later), float64(tenth.Bytes()), float64(tenth.Bytes()))
}

func TestEachKindOfValueCompressesAsStated(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	for kind, want := range map[string][2]float64{Kubernetes: {2.2, 3}, Random: {0.99, 1}} {
		f := New("/bench/", 0.001).WithValues(kind)
		var all []byte
		var packed int
		for k := range Key(200) {
			value := f.AppendValue(nil, k, Tag(k))
			all, packed = append(all, value...), packed+len(s2.Encode(nil, value))
		}
		within(t, kind+", each by itself", float64(len(all))/float64(packed), want[0], want[1])
		t.Logf("together, with zstd: %.1f", float64(len(all))/float64(len(encoder.EncodeAll(all, nil))))
	}
}
