package main

import "testing"

func TestSizesAreReadWithOrWithoutAUnit(t *testing.T) {
	for text, want := range map[string]int64{
		"1000": 1000, "1536KiB": 1536 << 10, "8GiB": 8 << 30,
		"": 0, "1GB": 0, "1.5GiB": 0, "1KiBGiB": 0, "9999999999TiB": 0,
	} {
		var got int64
		s := size[int64]{&got}
		if err := s.Set(text); got != want || (err != nil) != (want == 0) || err == nil && s.String() != text {
			t.Errorf("%q is %d, or %v: %v", text, got, s, err)
		}
	}
}
