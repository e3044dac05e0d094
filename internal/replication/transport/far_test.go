package transport

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func TestPeersConnectThoughARoundTripTakesOverTwoSeconds(t *testing.T) {
	known.SlowBug(t, "known-J26", `\bup\b`)
	var d directory
	distant := func(c *Config) { c.Listener = distantListener{c.Listener, 2500 * time.Millisecond} }
	a, b := d.start(t, "a", distant), d.start(t, "b", distant)
	connect(a, b)
	exchange(a, b)
}
