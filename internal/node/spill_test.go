package node

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/admin"
)

func TestTheRoomLastsAsLongAsTheLatestGrowthSays(t *testing.T) {
	var spilled []head.Chunk
	for second := range int64(200) {
		spilled = append(spilled, head.Chunk{Wall: 1000 * second, Bytes: 10 + second/100*90})
	}
	want := admin.Room{UsedBytes: 11_000, FreeBytes: 6000, Lasts: time.Minute, Waited: 199 * time.Second}
	for _, now := range []time.Time{time.Unix(199, 0), time.Unix(0, 0)} { // this node's clock may be behind the leader's
		if got := measureRoom(spilled, 6000, now); got != want {
			t.Errorf("at %v: got %+v, and not %+v", now, got, want)
		}
	}
	if got := measureRoom(nil, -1, time.Now()); got != (admin.Room{Full: true}) {
		t.Errorf("a full disk has %+v", got)
	}
}
