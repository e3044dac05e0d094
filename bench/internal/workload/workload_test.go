package workload

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
)

var tenth = New("/bench/", 0.1)

func within(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	t.Logf("%s: %.4g", what, got)
	if got < low || got > high {
		t.Errorf("%s is %g, want %g to %g", what, got, low, high)
	}
}

func TestFleetHasTheStatedSize(t *testing.T) {
	within(t, "keys", float64(tenth.Keys()), 60_000, 60_001)
	within(t, "bytes", float64(tenth.Bytes()), 390e6, 410e6)
	within(t, "watchers", float64(len(tenth.Watches())), 5000, 5000)
}

func TestSpansHoldExactlyTheNamesWithTheirPrefix(t *testing.T) {
	for _, w := range tenth.Watches() {
		for _, k := range []Key{w.First - 1, w.First, w.End - 1, w.End} {
			if tenth.All().Contains(k) && bytes.HasPrefix(tenth.Name(k), w.Prefix) != w.Contains(k) {
				t.Fatalf("span %q is wrong about %q", w.Prefix, tenth.Name(k))
			}
		}
	}
	for k := Key(1); int(k) < tenth.Keys(); k++ {
		if bytes.Compare(tenth.Name(k-1), tenth.Name(k)) >= 0 {
			t.Fatalf("%q is numbered before %q", tenth.Name(k-1), tenth.Name(k))
		}
	}
}

func TestTrafficHasTheStatedRateAndFanOut(t *testing.T) {
	fanOut := make([]int, tenth.Keys())
	for _, w := range tenth.Watches() {
		for k := w.First; k < w.End; k++ {
			fanOut[k]++
		}
	}
	var seconds, writes, deliveries, size float64
	for traffic := tenth.Traffic(1); seconds < 30; seconds += traffic.Gap(PeakRate).Seconds() {
		op := traffic.Next()
		writes += float64(op.Writers)
		deliveries += float64(op.Writers * fanOut[op.Key])
		size += float64(op.Writers * int(tenth.sizes[op.Key]))
	}
	within(t, "writes a second", writes/seconds, 2950, 3050)
	within(t, "deliveries a write", deliveries/writes, 8.5, 10.5)
	within(t, "bytes a write", size/writes, 0.85*WriteBytesMean, 1.15*WriteBytesMean)
}

func TestTextCompressesAboutFourfoldAndNoiseDoesNot(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	ratio := func(b []byte) float64 { return float64(len(b)) / float64(len(encoder.EncodeAll(b, nil))) }
	var values []byte
	for k := range Key(200) {
		values = tenth.AppendValue(values, k, Tag(k))
	}
	within(t, "text", ratio(tenth.corpus.text[:1<<20]), 3.6, 4.4)
	within(t, "noise", ratio(tenth.corpus.noise[:1<<20]), 0.9, 1.01)
	within(t, "values", ratio(values), 2.3, 3.8)
}

func TestAnyChangedByteMakesAValueWrong(t *testing.T) {
	value := tenth.AppendValue(nil, 7, 42)
	if !tenth.IsValue(7, value) || tenth.IsValue(7, value[:len(value)-1]) || tenth.IsValue(8, value) {
		t.Fatal("the value is not told from a short one, or from another key's")
	}
	for i := range value {
		value[i]++
		if tenth.IsValue(7, value) {
			t.Fatalf("a change to byte %d passed", i)
		}
		value[i]--
	}
}
