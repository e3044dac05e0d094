package main

import (
	"testing"
	"time"
)

func TestATimeIsTakenAsPeopleTypeItOrRefused(t *testing.T) {
	now := time.Date(2027, 1, 31, 9, 30, 0, 0, time.UTC)
	for text, ago := range map[string]time.Duration{
		"10m ago": 10 * time.Minute, " 10 Minutes ago": 10 * time.Minute, "1 hour 30 min ago": 90 * time.Minute, "2d ago": 48 * time.Hour,
		"45 seconds ago": 45 * time.Second, "2027-01-31T09:00:00Z": 30 * time.Minute, "2027-01-31 10:00:00+01:00": 30 * time.Minute,
	} {
		if at, err := parseTime(text, now); err != nil || now.Sub(at) != ago {
			t.Errorf("%q is %v, %v", text, at, err)
		}
	}
	for _, text := range []string{"", "ago", "10 ago", "10m", "-10m ago", "2 months ago", "2027-01-31 09:00:00", "0001-01-01T00:00:00Z"} {
		if at, err := parseTime(text, now); err == nil {
			t.Errorf("%q was taken for %v", text, at)
		}
	}
}
