// Package size reads and writes numbers of bytes, with units as Kubernetes has them: 8Gi and 8GiB count in 1,024s, 8G and 8GB in 1,000s.
package size

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

const prefixes = "KMGT"

var pattern = regexp.MustCompile(`^([-+]?(?:\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.\d+)?(?:[eE]\+?\d\d?)?) *([A-Za-z]*)$`)

// thousands is a number whose point much of Europe reads as a comma.
var thousands = regexp.MustCompile(`^[-+]?\d{1,3}\.\d{3}$`)

// Format returns text that Parse reads as exactly bytes.
func Format(bytes int64) string {
	for power := len(prefixes); power > 0; power-- {
		if unit := int64(1) << (10 * power); bytes > 0 && bytes%unit == 0 {
			return fmt.Sprintf("%d%ciB", bytes/unit, prefixes[power-1])
		}
		if unit := int64(math.Pow10(3 * power)); bytes >= 10_000 && bytes%unit == 0 {
			return fmt.Sprintf("%d%cB", bytes/unit, prefixes[power-1])
		}
	}
	return strconv.FormatInt(bytes, 10)
}

// Parse reads a size as people type it. It may be negative.
func Parse(text string) (int64, error) {
	parts := pattern.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil || unitBytes(parts[2]) == 0 {
		return 0, errors.New("write a size as in 512MiB, 8Gi or 8G, or as a number of bytes")
	}
	number, _ := new(big.Rat).SetString(strings.ReplaceAll(parts[1], ",", "")) // it takes all that the pattern does
	number.Mul(number, big.NewRat(unitBytes(parts[2]), 1))
	bytes := new(big.Int).Quo(number.Num(), number.Denom())
	switch {
	case bytes.CmpAbs(big.NewInt(math.MaxInt)) > 0:
		return 0, errors.New("the size is too large")
	case unitBytes(parts[2]) == 1 && thousands.MatchString(parts[1]):
		return 0, errors.New("write thousands with a comma or with nothing between, as in 250,000 or 250000")
	case !number.IsInt() && (unitBytes(parts[2]) == 1 || bytes.Sign() == 0):
		return 0, errors.New("a fraction needs a larger unit, as in 1.5GiB")
	}
	return bytes.Int64(), nil
}

// unitBytes returns 0 for an unknown unit. "m" and "g" are among those, since Docker and Kubernetes disagree on them.
func unitBytes(unit string) int64 {
	unit = strings.Replace(strings.TrimSuffix(unit, "B"), "k", "K", 1)
	if unit == "" {
		return 1
	}
	switch power := strings.IndexByte(prefixes, unit[0]) + 1; {
	case power > 0 && unit[1:] == "":
		return int64(math.Pow10(3 * power))
	case power > 0 && unit[1:] == "i":
		return 1 << (10 * power)
	}
	return 0
}
