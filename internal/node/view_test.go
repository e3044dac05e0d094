package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestANodeIsNotLeftBehindByAWinnerThatHasYetToSpeak(t *testing.T) {
	last := entry.Position{Epoch: 1, Index: 5}
	won := head.Head{Epoch: 2, Holder: head.Member{Name: "winner"}, Manifest: head.Manifest{Tip: last}}
	flushed := won
	flushed.Tip = entry.Position{Epoch: 2, Index: 6}
	for name, c := range map[string]struct {
		status protocol.Status
		want   bool
	}{
		"it hears the winner":    {protocol.Status{Head: won, Last: last, Silent: []string{"old"}}, false},
		"it is cut off":          {protocol.Status{Head: won, Last: last, Silent: []string{"old", "winner"}}, true},
		"the winner has flushed": {protocol.Status{Head: flushed, Last: last}, true},
	} {
		if got := goesOnWithout(&c.status); got != c.want {
			t.Errorf("when %s, it is left behind: %v", name, got)
		}
	}
}
