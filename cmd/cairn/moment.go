package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/base/period"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// momentFlags adds --revision and --time. The result returns what they say, once they have been parsed.
func momentFlags(cmd *cobra.Command, deed string) func() (archive.RestorePoint, error) {
	flags := cmd.Flags()
	revision := flags.Int64("revision", 0, deed+" at this revision")
	when := flags.String("time", "", deed+" at this `time`, such as 2027-01-31T09:30:00Z or \"10m ago\"")
	cmd.MarkFlagsMutuallyExclusive("revision", "time")
	return func() (at archive.RestorePoint, err error) {
		if at.Revision = *revision; flags.Changed("revision") && at.Revision < 1 {
			return at, errors.New("--revision must be at least 1")
		}
		if flags.Changed("time") {
			at.Time, err = parseTime(*when, time.Now())
		}
		return at, err
	}
}

// spelledUnit finds a unit that is written out, and keeps its first letter.
var spelledUnit = regexp.MustCompile(`(?:(s)ec(?:ond)?|(m)in(?:ute)?|(h)our|(d)ay|(w)eek)s?`)

func parseTime(text string, now time.Time) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339, strings.Replace(strings.TrimSpace(text), " ", "T", 1)); err == nil && !at.IsZero() {
		return at, nil
	}
	if span, relative := strings.CutSuffix(strings.ToLower(strings.Join(strings.Fields(text), "")), "ago"); relative {
		span, _ = period.Respell(spelledUnit.ReplaceAllString(span, "$1$2$3$4$5")) // what it refuses does not parse
		if ago, err := time.ParseDuration(span); err == nil && ago >= 0 {
			return now.Add(-ago), nil
		}
	}
	return time.Time{}, fmt.Errorf(`--time %q: write a time with its zone, as in 2027-01-31T09:30:00Z, or one such as "10m ago"`, text)
}
