package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestOnlyRecordsThatHaveChangedAreReadAgain(t *testing.T) {
	l := newLeader(t, Options{Parallelism: 1}, Policy{})
	var want []head.Node
	for i := range 5 {
		want = append(want, head.Node{Member: head.Member{Name: fmt.Sprint("n", i)}, Seen: l.head.Mark()})
		l.replace(NodeName(l.head.Cluster, want[i].Name), want[i].Encode())
	}
	read := func(requestsWanted int) {
		t.Helper()
		requests := 0
		l.bucket.intercept(func(string, string) error { requests++; return nil })
		got, err := l.archive.ReadNodes(l.ctx, l.head.Cluster)
		if err != nil || !slices.Equal(got, want) || requests != requestsWanted {
			t.Fatalf("%d requests gave %v, %v", requests, got, err)
		}
	}
	read(6)
	read(1)
	want[2].Serial++
	l.replace(NodeName(l.head.Cluster, "n2"), want[2].Encode())
	read(2)
}

func TestEachCopyOfAPutOfARecordSucceedsUnlessAnotherRecordCameBetween(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	n := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.head.Mark()}
	first, second, third := l.archive.ReplaceNode(n), l.reader().ReplaceNode(n), l.reader().ReplaceNode(n)
	if err := errors.Join(first(l.ctx), second(l.ctx)); err != nil {
		t.Fatal(err)
	}
	namesake := n
	namesake.Incarnation++
	l.replace(NodeName(l.head.Cluster, "a"), namesake.Encode())
	if err := third(l.ctx); !errors.Is(err, bucket.ErrConditionFailed) {
		t.Fatal(err)
	}
}

func TestARecordThatIsFoundToHaveLandedCanBeReplacedAtOnce(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	n := head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: l.head.Mark()}
	l.archive.ReplaceNode(n) // which is never answered
	if v, err := l.archive.FindNode(n)(l.ctx); err != nil && !errors.Is(err, bucket.ErrNotFound) || v.ETag != "" {
		t.Fatal(v, err)
	}
	l.replace(NodeName(l.head.Cluster, "a"), n.Encode())
	if v, err := l.archive.FindNode(n)(l.ctx); err != nil || v.Node != n {
		t.Fatal(v, err)
	}
	n.Serial++
	if err := l.archive.ReplaceNode(n)(l.ctx); err != nil {
		t.Fatal(err)
	}
}
