package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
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

func TestAVoterIsListedFromItsRecordBeforeItHasIntroducedItself(t *testing.T) {
	self, other := head.Member{Name: "a"}, head.Member{Name: "b"}
	r, h := newRoster(transport.Identity{Member: self}, capacity{}, nil), &head.Head{Holder: self, Voters: head.Voters{self, other}}
	if !r.lacksVoter(h) {
		t.Error("the roster passes for whole before it knows the other voter")
	}
	r.expect(head.Node{Member: other, ClientURL: "http://b"})
	if members := r.members(h, nil); r.lacksVoter(h) || len(members) != 2 || members[1].ClientURL != "http://b" {
		t.Errorf("the members are %v", members)
	}
}

func TestAnEncryptedClusterListsNoAddressThatOnlyTheBucketVouchesFor(t *testing.T) {
	self, other, keys := head.Member{Name: "a"}, head.Member{Name: "b"}, crypttest.Ring(t, "key")
	r, h := newRoster(transport.Identity{Member: self}, capacity{}, keys), &head.Head{Holder: self, Voters: head.Voters{self, other}}
	forged := head.Node{Member: other, ClientURL: "http://forged"}
	signed := keys.Sign(head.Node{Member: other, ClientURL: "http://b"})
	edited := signed
	edited.ClientURL = forged.ClientURL
	for _, record := range []head.Node{forged, edited, crypttest.Ring(t, "other").Sign(forged), signed} {
		r.expect(record)
	}
	if members := r.members(h, nil); len(members) != 2 || members[1].ClientURL != "http://b" {
		t.Errorf("the members are %v", members)
	}
}
