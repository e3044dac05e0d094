package main

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// A size is a flag's number of bytes, given plain or as in 768MiB.
type size[T int | int64] struct{ bytes *T }

func sizeFlag[T int | int64](flags *pflag.FlagSet, bytes *T, name string, value T, usage string) {
	*bytes = value
	flags.Var(size[T]{bytes}, name, usage)
}

// units go from the largest to the smallest.
var units = []struct {
	suffix string
	bytes  int64
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}}

func (size[T]) Type() string { return "size" }

func (s size[T]) String() string {
	bytes := int64(*s.bytes)
	for _, u := range units {
		if bytes > 0 && bytes%u.bytes == 0 {
			return strconv.FormatInt(bytes/u.bytes, 10) + u.suffix
		}
	}
	return strconv.FormatInt(bytes, 10)
}

func (s size[T]) Set(text string) error {
	unit := int64(1)
	for _, u := range units {
		if number, ok := strings.CutSuffix(text, u.suffix); ok {
			text, unit = number, u.bytes
			break
		}
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n > math.MaxInt/unit || n < math.MinInt/unit {
		return errors.New("give a whole number of bytes, KiB, MiB, GiB or TiB")
	}
	*s.bytes = T(n * unit)
	return nil
}
