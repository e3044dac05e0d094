package emulator

import "testing"

func TestRangesAreReadAsHTTPDefinesThem(t *testing.T) {
	for header, want := range map[string][2]int64{
		"bytes=2-4": {2, 3}, "bytes=2-": {2, 8}, "bytes=-3": {7, 3}, "bytes=-30": {0, 10}, "bytes=9-99": {9, 1},
		"bytes=10-": {}, "bytes=4-2": {}, "bytes=-": {}, "bytes=1-2,4-5": {},
	} {
		if offset, length, err := parseRange(header, 10); [2]int64{offset, length} != want || (err == nil) != (length > 0) {
			t.Errorf("%s is %d bytes from %d, %v; want %v", header, length, offset, err, want)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=1-9999999999999999999", uint32(10))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		offset, length, err := parseRange(header, int64(size))
		if err == nil && (offset < 0 || length <= 0 || length > int64(size)-offset) {
			t.Fatalf("%d bytes from %d are not within %d", length, offset, size)
		}
	})
}

func FuzzSpanSurvivesBeingWritten(f *testing.F) {
	f.Add("50ms..1.5s")
	f.Add("0")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Span
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		written, _ := first.MarshalText()
		if err := second.UnmarshalText(written); err != nil || first != second {
			t.Fatalf("%v became %v, %v", first, second, err)
		}
		if d := first.draw(); d < first.Min || d > first.Max {
			t.Fatalf("drew %v from %v", d, first)
		}
	})
}
