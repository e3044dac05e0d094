package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// BenchmarkReplication sends entries of 6.7 KB to two peers, open loop, and each
// acknowledges whatever it receives. It reports the time from an entry being due
// to its first acknowledgement, and the share of the sender's time that went to
// Send. Each iteration is a second: use -benchtime 2x.
func BenchmarkReplication(b *testing.B) {
	for _, rate := range []int{3_000, 30_000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) { replicate(b, rate) })
	}
}

func replicate(b *testing.B, rate int) {
	var d directory
	total, gap, start := rate*b.N, time.Second/time.Duration(rate), time.Time{}
	var leader *node
	var waits []time.Duration
	done := make(chan struct{})
	leader = d.start(b, "leader", func(c *Config) {
		c.Receive = func(_ head.Member, acks [][]byte, _ []*parcel.Parcel) {
			leader.mu.Lock()
			defer leader.mu.Unlock()
			for through := int(binary.LittleEndian.Uint64(acks[len(acks)-1])); len(waits) <= through; {
				if waits = append(waits, time.Since(start)-time.Duration(len(waits))*gap); len(waits) == total {
					close(done)
				}
			}
		}
	})
	followers := []string{"a", "b"}
	for _, name := range followers {
		var follower *node
		follower = d.start(b, name, func(c *Config) {
			c.Receive = func(_ head.Member, frames [][]byte, _ []*parcel.Parcel) {
				follower.Send("leader", frames[len(frames)-1][:8])
			}
		})
		connect(leader, follower)
	}
	var sending time.Duration
	leader.mu.Lock()
	start = time.Now()
	leader.mu.Unlock()
	for i := range total {
		frame := binary.LittleEndian.AppendUint64(make([]byte, 0, 6700), uint64(i))[:6700]
		for time.Since(start) < time.Duration(i)*gap { // spin: a sleep is less exact than what is being measured
		}
		before := time.Now()
		for _, name := range followers {
			leader.Send(name, frame)
		}
		sending += time.Since(before)
	}
	<-done
	b.ReportMetric(100*sending.Seconds()/time.Since(start).Seconds(), "%-in-Send")
	slices.Sort(waits)
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p90-µs": 0.9, "p99-µs": 0.99} {
		b.ReportMetric(float64(waits[int(quantile*float64(total))].Microseconds()), unit)
	}
	b.ReportMetric(0, "ns/op")
}
