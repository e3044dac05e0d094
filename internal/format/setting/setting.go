// Package setting names what `cairn set` can change, and reads and writes its values. It does no I/O.
package setting

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/base/period"
	"github.com/cairn-kv/cairn/internal/base/size"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A Name is that of a setting, and of the flag of `cairn serve` that it overrides.
type Name int

// The settings. The head has the values in force of those before Quota.
const (
	Replicas Name = iota
	Retention
	RestorePeriod
	DeleteGrace
	OutageLease
	Quota
	LogLevel
	Count
)

// OutageLeaseMax can be added to any clock's time without an overflow.
const OutageLeaseMax = 100 * 365 * 24 * time.Hour

var names = [Count]string{"replicas", "retention", "restore-period", "delete-grace", "outage-lease", "quota-backend-bytes", "log-level"}

func (n Name) String() string { return names[n] }

// ParseName takes a name with or without a flag's dashes.
func ParseName(text string) (Name, error) {
	if i := slices.Index(names[:], strings.TrimPrefix(strings.TrimSpace(text), "--")); i >= 0 {
		return Name(i), nil
	}
	return 0, fmt.Errorf("%q is no setting: the settings are %s", text, strings.Join(names[:], ", "))
}

// Parse reads a value as its flag would: a count, nanoseconds, bytes, or a level of package slog.
func (n Name) Parse(text string) (int64, error) {
	value, err := n.parse(strings.TrimSpace(text))
	if err != nil {
		return 0, fmt.Errorf("%v=%q: %w", n, text, err)
	}
	return value, nil
}

func (n Name) parse(text string) (int64, error) {
	switch n {
	case Replicas:
		if count, err := strconv.ParseInt(text, 10, 64); err == nil && count >= 1 && count <= head.ReplicasMax {
			return count, nil
		}
		return 0, fmt.Errorf("give a number from 1 to %d", head.ReplicasMax)
	case Quota:
		bytes, err := size.Parse(text)
		if err == nil && bytes <= 0 {
			err = errors.New("give a size above 0, or unset it")
		}
		return bytes, err
	case LogLevel:
		for _, level := range []slog.Level{slog.LevelDebug, slog.LevelInfo, slog.LevelWarn, slog.LevelError} {
			if strings.EqualFold(text, level.String()) {
				return int64(level), nil
			}
		}
		return 0, errors.New("use debug, info, warn or error")
	}
	text, err := period.Respell(text)
	length, _ := time.ParseDuration(text)
	switch {
	case length < 0:
		err = errors.New("it must not be negative")
	case n == OutageLease && length > OutageLeaseMax:
		err = errors.New("give a hundred years at most")
	}
	return int64(length), err
}

// Format returns text that Parse reads as value.
func (n Name) Format(value int64) string {
	switch n {
	case Replicas:
		return strconv.FormatInt(value, 10)
	case Quota:
		return size.Format(value)
	case LogLevel:
		return strings.ToLower(slog.Level(value).String())
	}
	return time.Duration(value).String()
}

// Values has a value for some of the settings. It can be compared.
type Values struct {
	value [Count]int64
	has   [Count]bool
}

// Get returns a setting's value, if there is one.
func (v Values) Get(n Name) (_ int64, ok bool) { return v.value[n], v.has[n] }

// Has reports whether a setting has a value.
func (v Values) Has(n Name) bool { return v.has[n] }

// Or returns a setting's value, or else otherwise.
func (v Values) Or(n Name, otherwise int64) int64 {
	if v.has[n] {
		return v.value[n]
	}
	return otherwise
}

// With returns v with another value for one setting.
func (v Values) With(n Name, value int64) Values {
	v.value[n], v.has[n] = value, true
	return v
}

// Over returns s with the values that v has in place of its own.
func (v Values) Over(s head.Settings) head.Settings {
	s.Replicas = int(v.Or(Replicas, int64(s.Replicas)))
	for n, length := range periodsOf(&s) {
		*length = time.Duration(v.Or(Retention+Name(n), int64(*length)))
	}
	return s
}

// InForce returns those that a head has decided.
func InForce(h *head.Head) Values {
	s := h.Settings()
	v := Values{}.With(Replicas, int64(s.Replicas))
	if !h.Keep.Decided {
		return v
	}
	for n, length := range periodsOf(&s) {
		v = v.With(Retention+Name(n), int64(*length))
	}
	return v
}

// periodsOf returns them in the order of their names.
func periodsOf(s *head.Settings) [4]*time.Duration {
	return [...]*time.Duration{&s.Retention, &s.RestorePeriod, &s.DeleteGrace, &s.OutageLease}
}
