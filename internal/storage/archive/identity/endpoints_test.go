package identity_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

const aliasURL = "s3://bucket/prod?endpoint=http://localhost:9000"

func unanswered(context.Context, head.Node) bool { return false }

func diskOf(node string, ranElsewhere bool) Disk {
	return Disk{Node: node, RanElsewhere: func() bool { return ranElsewhere }}
}

// admits reports whether a node starts at a, if meanwhile happens between its two reads of the head.
func admits(t *testing.T, a *archive.Archive, meanwhile ...func(*head.Head)) bool {
	t.Helper()
	before := Must(a.CurrentHead(t.Context()))
	for _, change := range meanwhile {
		amend(a, change)
	}
	_, err := Admit(t.Context(), a, &before.Head, Disk{}, unanswered)
	if err != nil && !errors.Is(err, ErrCopy) {
		t.Fatal(err)
	}
	return err == nil
}

func TestAnExactCloneAtAnotherEndpointIsRefusedUntilItIsAdopted(t *testing.T) {
	h := newHome(t)
	amend(openAt(h.store, homeURL), release)
	p := places{homeURL: h.store, elsewhereURL: h.store.Clone()}
	if admits(t, p.open(elsewhereURL)) {
		t.Fatal("a node starts on the clone")
	}
	for name, change := range map[string]func(*head.Head){
		"recovered":   func(h *head.Head) { h.Holder = head.Member{} },
		"cloned anew": func(h *head.Head) { h.Written += time.Hour.Milliseconds() },
	} {
		if admits(t, openAt(h.store.Clone(), elsewhereURL), change) {
			t.Errorf("a node starts once it is %s", name)
		}
	}
	if _, err := adopt(p.open(elsewhereURL), AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
		t.Error(err)
	}
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: homeURL}))
	p.requireOnlyHome(t, elsewhereURL)
	if Must(Read(t.Context(), p.open(elsewhereURL), homeCluster)) == h.identity {
		t.Error("the clone has kept the original's identity")
	}
}

func TestANewEndpointIsAdmittedForGoodOnceItIsShownToLeadToTheSameStore(t *testing.T) {
	for name, show := range map[string]func(places) bool{
		"by a running node": func(p places) bool {
			early := admits(t, p.open(aliasURL), lead)
			err := AdmitApplicants(t.Context(), p.open(homeURL), homeCluster, Must(Read(t.Context(), p.open(homeURL), homeCluster)))
			return !early && err == nil
		},
		"by the operator": func(p places) bool { return Must(adopt(p.open(aliasURL), AdoptOptions{From: homeURL})).Admitted },
	} {
		h := newHome(t)
		p := places{homeURL: h.store, aliasURL: h.store}
		amend(p.open(homeURL), release)
		if admits(t, p.open(aliasURL)) || !show(p) || !admits(t, p.open(aliasURL)) || !admits(t, p.open(homeURL)) {
			t.Errorf("%s: it was admitted too soon, or not at all", name)
		}
		if Must(Read(t.Context(), p.open(aliasURL), homeCluster)) != h.identity {
			t.Errorf("%s: the identity has changed", name)
		}
	}
}

func TestEveryNodeBringsItsEndpointToAClusterThatIsNewOrHasNotedNone(t *testing.T) {
	fresh, upgraded := newHome(t), newHome(t)
	amend(openAt(upgraded.store, homeURL), lead)
	data, _, err := upgraded.store.Get(t.Context(), IdentityName(homeCluster))
	upgraded.check(err)
	earlier := Must(head.DecodeIdentity(data))
	earlier.Endpoints, earlier.Since = nil, 0
	Must(upgraded.store.Put(t.Context(), IdentityName(homeCluster), earlier.Encode(), bucket.Condition{}))
	for _, h := range []*home{fresh, upgraded} {
		for _, when := range []string{"before", "after"} {
			if !admits(t, openAt(h.store, aliasURL)) || !admits(t, openAt(h.store, elsewhereURL)) {
				t.Errorf("a node is refused %s the first takeover", when)
			}
			amend(openAt(h.store, homeURL), lead)
		}
		if admits(t, openAt(h.store, "s3://bucket/prod?endpoint=http://clone")) {
			t.Error("any endpoint is still admitted")
		}
	}
}

func TestANodeWhoseDiskMayBeNeededIsAdmittedThoughNobodyLeads(t *testing.T) {
	for name, c := range map[string]struct {
		record head.Node
		needed bool
	}{
		"it has crashed":               {head.Node{}, true},
		"it has left with more writes": {head.Node{Left: true, Holds: entry.Position{Index: 1}}, true},
		"it has left":                  {head.Node{Left: true}, false},
	} {
		h := newHome(t)
		amend(openAt(h.store, homeURL), lead)
		a := openAt(h.store, aliasURL)
		c.record.Name, c.record.Seen.Cluster = "a", homeCluster
		h.check(a.PutNode(t.Context(), c.record))
		if admits(t, a) {
			t.Errorf("%s, and is admitted without its disk", name)
		}
		if _, err := Admit(t.Context(), a, new(Must(a.CurrentHead(t.Context())).Head), diskOf("a", true), unanswered); !errors.Is(err, ErrCopy) {
			t.Errorf("%s, and has run in another store: %v", name, err)
		}
		if _, err := Admit(t.Context(), a, new(Must(a.CurrentHead(t.Context())).Head), diskOf("a", false), unanswered); (err == nil) != c.needed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANodeThatHasCrashedIsNotAdmittedAtACloneOfAClusterThatHasStoppedSince(t *testing.T) {
	h := newHome(t)
	original := openAt(h.store, homeURL)
	var crashed head.Node
	crashed.Name, crashed.Seen.Cluster = "b", homeCluster
	h.check(original.PutNode(t.Context(), crashed))
	amend(original, release)
	clone := openAt(h.store.Clone(), elsewhereURL)
	for _, node := range []string{"b", "one with no record"} {
		if _, err := Admit(t.Context(), clone, new(Must(clone.CurrentHead(t.Context())).Head), diskOf(node, false), unanswered); !errors.Is(err, ErrCopy) {
			t.Errorf("%s: %v", node, err)
		}
	}
}

// The leader's puts reach the replica, and the node's would not reach the leader.
func TestANodeIsNotAdmittedAtAReplicaThatIsKeptUpToDate(t *testing.T) {
	h := newHome(t)
	original := openAt(h.store, homeURL)
	amend(original, lead)
	before := Must(original.CurrentHead(t.Context()))
	amend(original, lead)
	if _, err := Admit(t.Context(), openAt(h.store.Clone(), elsewhereURL), &before.Head, Disk{}, unanswered); err == nil {
		t.Error("it is admitted")
	}
}

func TestALeaderThatAdmitsNobodyShowsANewEndpointByItsAnswerAndNotByItsPuts(t *testing.T) {
	for _, c := range []struct{ admits, answers bool }{{false, false}, {false, true}, {true, true}} {
		h := newHome(t)
		a := openAt(h.store, aliasURL)
		amend(a, lead)
		before := Must(a.CurrentHead(t.Context())).Head
		h.check(a.PutNode(t.Context(), head.Node{Member: before.Holder, Admits: c.admits, Seen: head.Mark{Cluster: homeCluster}}))
		amend(a, lead)
		_, err := Admit(t.Context(), a, &before, Disk{}, func(context.Context, head.Node) bool { return c.answers })
		if (err == nil) != (c.answers && !c.admits) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
