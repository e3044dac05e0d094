package main

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// A size is a flag's number of bytes, with units as Kubernetes writes them: 8Gi and 8GiB count in 1,024s, 8G and 8GB in 1,000s.
type size[T int | int64] struct{ bytes *T }

func sizeFlag[T int | int64](flags *pflag.FlagSet, bytes *T, name string, value T, usage string) {
	*bytes = value
	flags.Var(size[T]{bytes}, name, usage)
}

const sizePrefixes = "KMGT"

var sizePattern = regexp.MustCompile(`^([-+]?\d+(?:\.\d+)?(?:[eE]\+?\d\d?)?) *([A-Za-z]*)$`)

func (size[T]) Type() string { return "size" }

func (s size[T]) String() string {
	bytes := int64(*s.bytes)
	for power := len(sizePrefixes); power > 0; power-- {
		if unit := int64(1) << (10 * power); bytes > 0 && bytes%unit == 0 {
			return fmt.Sprintf("%d%ciB", bytes/unit, sizePrefixes[power-1])
		}
	}
	return strconv.FormatInt(bytes, 10)
}

func (s size[T]) Set(text string) error {
	parts := sizePattern.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil || unitBytes(parts[2]) == 0 {
		return errors.New("write a size as in 512MiB, 8Gi or 8G, or as a number of bytes")
	}
	number, _ := new(big.Rat).SetString(parts[1]) // it takes all that the pattern does
	number.Mul(number, big.NewRat(unitBytes(parts[2]), 1))
	bytes := new(big.Int).Quo(number.Num(), number.Denom())
	switch {
	case bytes.CmpAbs(big.NewInt(math.MaxInt)) > 0:
		return errors.New("the size is too large")
	case !number.IsInt() && (unitBytes(parts[2]) == 1 || bytes.Sign() == 0):
		return errors.New("a fraction needs a larger unit, as in 1.5GiB")
	}
	*s.bytes = T(bytes.Int64())
	return nil
}

// unitBytes returns 0 for an unknown unit. "m" and "g" are among those, since Docker and Kubernetes disagree on them.
func unitBytes(unit string) int64 {
	unit = strings.Replace(strings.TrimSuffix(unit, "B"), "k", "K", 1)
	if unit == "" {
		return 1
	}
	switch power := strings.IndexByte(sizePrefixes, unit[0]) + 1; {
	case power > 0 && unit[1:] == "":
		return int64(math.Pow10(3 * power))
	case power > 0 && unit[1:] == "i":
		return 1 << (10 * power)
	}
	return 0
}
