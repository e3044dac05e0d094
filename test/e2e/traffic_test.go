package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var peerBytesMetric = regexp.MustCompile(`(?m)^etcd_network_peer_received_bytes_total\S* (\S+)$`)

func TestAValueCrossesIntoEachOtherZoneOnceWhicheverNodeIsAsked(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Zones: []string{"x", "y", "z"}}), clustertest.Context(t)
	received := func() (sum float64) {
		for _, n := range c.Nodes() {
			metrics, err := n.Get(ctx, "/metrics")
			must(t, err)
			for _, match := range peerBytesMetric.FindAllStringSubmatch(string(metrics), -1) {
				bytes, _ := strconv.ParseFloat(match[1], 64)
				sum += bytes
			}
		}
		return sum
	}
	for _, asked := range c.Nodes() {
		// A stream that is short of time sends a value back, so on a starved machine this may take several writes.
		must(t, cluster.Await(ctx, "a value to cross twice", func(ctx context.Context) error {
			before, value := received(), randomValue(valueBytes)
			if _, err := clustertest.Client(t, asked.ClientAddress).Put(ctx, "key", value); err != nil {
				return err
			}
			for _, n := range c.Nodes() {
				got, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "key")
				if err != nil {
					return err
				} else if string(got.Kvs[0].Value) != value {
					t.Fatalf("%s has another value than %s was given", n, asked)
				}
			}
			if times := (received() - before) / valueBytes; times < 2 || times > 2.5 {
				return fmt.Errorf("a value that %s was given crossed %.1f times", asked, times)
			}
			return nil
		}))
	}
}
