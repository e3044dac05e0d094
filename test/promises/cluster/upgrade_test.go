package cluster

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestARunFromAnOlderBuildUpgradesExactlyOnce(t *testing.T) {
	for _, c := range []struct {
		older, faults string
		allowed       bool
	}{
		{"old", "none upgrade-after-crash herd", true},
		{"old", "none", false},
		{"old", "upgrade-after-stop upgrade-after-crash", false},
		{"old", "", false},
		{"", "upgrade-after-stop", false},
		{"", "", true},
	} {
		cfg := Config{Profile: &Profile{Older: c.older}, Faults: strings.Fields(c.faults), Rounds: 1}
		if _, err := schedule(cfg, rand.New(rand.NewPCG(1, 0))); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
