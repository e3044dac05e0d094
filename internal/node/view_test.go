package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/protocol"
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

func TestAFormerVoterKeepsItsSeatUntilAnotherTakesIt(t *testing.T) {
	var r roster
	for _, step := range []struct{ voters, learners, want string }{
		{"abc", "d", "abc"}, {"a", "", "abc"}, {"a", "cd", "abc"}, {"ac", "", "acb"}, {"acd", "b", "acd"}, {"d", "", "dac"},
	} {
		var members []etcdapi.Member
		for i, name := range step.voters + step.learners {
			members = append(members, etcdapi.Member{ID: uint64(name), Name: string(name), Learner: i >= len(step.voters)})
		}
		got := ""
		for _, m := range r.seat(members, 3) {
			got += m.Name
		}
		if got != step.want {
			t.Errorf("%+v: %s are seated", step, got)
		}
	}
}
