package grpcserver_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func TestOnlyAPausedClientWhoseRoomIsWantedIsDropped(t *testing.T) {
	for name, c := range map[string]struct{ keepsNone, unwanted, answers, trickles, dropped bool }{
		"paused":               {dropped: true},
		"keeps no room":        {keepsNone: true},
		"nobody waits":         {unwanted: true},
		"answers pings":        {answers: true},
		"reads, though slowly": {trickles: true},
	} {
		respond := func(ctx context.Context, _ *message) (*message, error) {
			if call := grpcserver.CallOf(ctx); !c.keepsNone {
				room := call.Account().Room()
				room.Resize(1000)
				call.Keep(&room)
			}
			return noise(1000), nil
		}
		onWire(t, service{unary: respond}, func(w *wire) {
			go w.DropPaused(w.t.Context(), func() bool { return !c.unwanted }, func() {})
			w.WriteSettings(windowSetting(0))
			w.call(1)
			dropped, pings := false, uint64(0)
			for range 19 {
				time.Sleep(time.Second)
				got := w.take()
				if dropped = dropped || slices.Contains(got, "closed"); c.answers && slices.Contains(got, "ping") {
					pings++
					w.WritePing(true, [8]byte(binary.BigEndian.AppendUint64(nil, pings)))
				}
				if c.trickles {
					w.WriteWindowUpdate(1, 1)
				}
			}
			if dropped != c.dropped {
				t.Errorf("%s: dropped is %t", name, dropped)
			}
		})
	}
}
