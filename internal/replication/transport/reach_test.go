package transport

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

// behindDelay has peers reach a node through a relay that holds every byte for half a round trip.
func behindDelay(t *testing.T, roundTrip time.Duration) func(*Config) {
	return func(c *Config) {
		front, back := must(net.Listen("tcp", "127.0.0.1:0")), c.Self.Address
		t.Cleanup(func() { front.Close() })
		c.Self.Address = front.Addr().String()
		go func() {
			for {
				in, err := front.Accept()
				if err != nil {
					return
				}
				out, err := net.Dial("tcp", back)
				if err != nil {
					in.Close()
					continue
				}
				go copyLate(out, in, roundTrip/2)
				go copyLate(in, out, roundTrip/2)
			}
		}()
	}
}

func copyLate(to, from net.Conn, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	onTheWay := make(chan packet, 1024)
	defer close(onTheWay)
	go func() {
		defer to.Close()
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		onTheWay <- packet{slices.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}

func TestPeersConnectThoughARoundTripTakesOverTwoSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	var d directory
	distant := behindDelay(t, 2500*time.Millisecond)
	a, b := d.start(t, "a", distant), d.start(t, "b", distant)
	connect(a, b)
	exchange(a, b)
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(a.events, func(event string) bool { return strings.Contains(event, `"down"`) }) {
		t.Errorf("a stream broke: %v", a.events)
	}
}
