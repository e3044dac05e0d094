// Package period reads durations as people type them.
package period

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var daysOrWeeks = regexp.MustCompile(`[\d.]+[dw]`)

// Respell returns text in a form that time.ParseDuration takes, which knows no days or weeks. With an error it is empty.
func Respell(text string) (string, error) {
	text = daysOrWeeks.ReplaceAllStringFunc(text, func(part string) string {
		n, err := strconv.ParseFloat(part[:len(part)-1], 64)
		if err != nil {
			return part
		}
		if strings.HasSuffix(part, "w") {
			n *= 7
		}
		return strconv.FormatFloat(24*n, 'f', -1, 64) + "h"
	})
	if _, err := time.ParseDuration(text); err != nil {
		return "", errors.New("write a duration with its unit, as in 250ms, 15s, 5m, 2h or 7d")
	}
	return text, nil
}
