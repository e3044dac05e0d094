package roster_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestOnlyRecordsThatHaveChangedAreReadAgain(t *testing.T) {
	l := NewLeader(t, archive.Options{Parallelism: 1}, archive.Policy{})
	var want []head.Node
	for i := range 5 {
		want = append(want, head.Node{Member: head.Member{Name: fmt.Sprint("n", i)}, Seen: l.Latest.Mark()})
		l.Replace(objname.Node(l.Latest.Cluster, want[i].Name), want[i].Encode())
	}
	read := func(requestsWanted int) {
		t.Helper()
		requests := 0
		l.Bucket.Intercept(func(string, string) error { requests++; return nil })
		got, err := l.Archive.ReadNodes(l.Ctx, l.Latest.Cluster)
		if err != nil || !reflect.DeepEqual(got, want) || requests != requestsWanted {
			t.Fatalf("%d requests gave %v, %v", requests, got, err)
		}
	}
	read(6)
	read(1)
	want[2].Serial++
	l.Replace(objname.Node(l.Latest.Cluster, "n2"), want[2].Encode())
	read(2)
}

func TestEachCopyOfAPutOfARecordSucceedsUnlessAnotherRecordCameBetween(t *testing.T) {
	l := NewLeader(t, archive.Options{}, archive.Policy{})
	n := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.Latest.Mark()}
	first, second, third := l.Archive.ReplaceNode(n), l.Reader().ReplaceNode(n), l.Reader().ReplaceNode(n)
	if err := errors.Join(first(l.Ctx), second(l.Ctx)); err != nil {
		t.Fatal(err)
	}
	namesake := n
	namesake.Incarnation++
	l.Replace(objname.Node(l.Latest.Cluster, "a"), namesake.Encode())
	if err := third(l.Ctx); !errors.Is(err, bucket.ErrConditionFailed) {
		t.Fatal(err)
	}
}

func TestARecordThatIsFoundToHaveLandedCanBeReplacedAtOnce(t *testing.T) {
	l := NewLeader(t, archive.Options{}, archive.Policy{})
	n := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.Latest.Mark()}
	l.Archive.ReplaceNode(n) // which is never answered
	if v, err := l.Archive.FindNode(n)(l.Ctx); err != nil && !errors.Is(err, bucket.ErrNotFound) || v.ETag != "" {
		t.Fatal(v, err)
	}
	l.Replace(objname.Node(l.Latest.Cluster, "a"), n.Encode())
	if v, err := l.Archive.FindNode(n)(l.Ctx); err != nil || !reflect.DeepEqual(v.Node, n) {
		t.Fatal(v, err)
	}
	n.Serial++
	if err := l.Archive.ReplaceNode(n)(l.Ctx); err != nil {
		t.Fatal(err)
	}
}

func TestARecordIsReplacedOnlyByOneThatHasGoneOnFromItOrFromARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*head.Head)
		replaced bool
	}{
		"a takeover":                  {func(h *head.Head) { h.Counter++ }, true},
		"a lossy recovery":            {func(h *head.Head) { h.Counter, h.Recovered, h.Tip = h.Counter+1, h.Epoch, entry.Origin }, true},
		"two bids on an older head":   {func(h *head.Head) {}, false},
		"bids on one that lacks more": {func(h *head.Head) { h.Counter, h.Tip = h.Counter+1, entry.Origin }, false},
	} {
		l := NewLeader(t, Small, archive.Policy{})
		l.Run(2, 3)
		namesake := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.Latest.Mark()}
		if err := l.Archive.PutNode(l.Ctx, namesake); err != nil {
			t.Fatal(err)
		}
		l.Latest.Epoch++
		if c.change(&l.Latest.Head); l.Latest.Tip == entry.Origin {
			l.Latest.Chunks, l.Latest.Index = nil, head.Index{}
		}
		l.Replace(objname.Head, l.Latest.Encode())
		own, a := head.Node{Member: head.Member{Name: "a", Incarnation: 2}, Seen: l.Latest.Mark()}, l.Reader()
		_ = a.ReplaceNode(own)(l.Ctx) // which learns of the other
		if err := a.ReplaceNode(own)(l.Ctx); (err == nil) != c.replaced {
			t.Errorf("after %s: %v", name, err)
		}
	}
}
