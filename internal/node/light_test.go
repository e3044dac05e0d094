package node

import (
	"strings"
	"testing"
)

func TestALightNodeOffersToVoteOnlyIfThatLeavesTheQuotaAboutAsItIs(t *testing.T) {
	const gb = 1e9
	voters := []capacity{{16 * gb, 100 * gb}, {32 * gb, 100 * gb}}
	for _, c := range []struct {
		own        capacity
		quotaBytes int64
		want       bool
	}{
		{capacity{15 * gb, 95 * gb}, 50 * gb, true},
		{capacity{16 * gb, 10 * gb}, 50 * gb, false},
		{capacity{16 * gb, 10 * gb}, 4 * gb, true},
		{capacity{8 * gb, 100 * gb}, 50 * gb, false},
	} {
		if got := hasRoomToVote(c.own, voters, c.quotaBytes); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestSenselessSettingsOfALightNodeAreRefused(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"--bucket is required with --light":  func(c *Config) { c.Bucket = "" },
		"does not go with --read-only":       func(c *Config) { c.ReadOnly = true },
		"or --confirm-from-disk":             func(c *Config) { c.Protocol.ConfirmFromDisk = true },
		"--light node needs at least 128MiB": func(c *Config) { c.CacheBytes = 0 },
	} {
		c := DefaultConfig()
		c.Name, c.Bucket, c.DataDir, c.Protocol.Light, c.Protocol.Replicas = "a", "file:///nowhere", t.TempDir(), true, 1
		change(&c)
		if err := Run(t.Context(), c, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
