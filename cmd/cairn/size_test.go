package main

import "testing"

func TestSizesAreReadWithOrWithoutAUnit(t *testing.T) {
	for text, want := range map[string]int64{
		"1000": 1000, "1536KiB": 1536 << 10, "8GiB": 8 << 30,
		"8Gi": 8 << 30, "8G": 8e9, "1GB": 1e9, "1.5GiB": 3 << 29, "500k": 5e5, " 2 Mi\r": 2 << 20, "8.589934592e+09": 8 << 30,
		"1,000": 1000, "12,345,678": 12345678, "10GB": 1e10, "1e6": 1e6, "1,00": 0, "0,500GB": 0, "1000,000": 0,
		"": 0, "1KiBGiB": 0, "9999999999TiB": 0, "512m": 0, "8g": 0, "8Gb": 0, "1.5": 0, "Gi": 0, "8,5Gi": 0, "0.0001K": 0,
		"250.000": 0, "1.000 B": 0, "1.000.000": 0, "1000.0": 1000, "1.125GiB": 9 << 27, "1.000e3": 1000,
	} {
		var got, again int64
		s := sizeValue[int64]{&got}
		if err := s.Set(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q is %d, or %v: %v", text, got, s, err)
		}
		if err := (sizeValue[int64]{&again}).Set(s.String()); err != nil || again != got {
			t.Errorf("%d is shown as %v, which is read as %d: %v", got, s, again, err)
		}
	}
	for bytes, want := range map[int]string{1000: "1000", 1536 << 10: "1536KiB", 8 << 30: "8GiB", 1e10: "10GB"} {
		if got := (sizeValue[int]{&bytes}).String(); got != want {
			t.Errorf("%d is shown as %s", bytes, got)
		}
	}
}
