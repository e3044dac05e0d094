package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestADeleteThatHungIsLeftForTheNextListing(t *testing.T) {
	l := newLeader(t, Options{Parallelism: 1}, Policy{})
	l.run(3, 4)
	l.replace(IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1, Last: l.head.Tip}), []byte("x"))
	l.takeOver()
	l.run(1, 0) // which lists the bucket
	l.bucket.intercept(func(verb, _ string) error {
		if verb != "delete" {
			return nil
		}
		l.now = l.now.Add(15 * time.Second)
		return errFlaky
	})
	var err error
	if got := l.bucket.count(func() { err = l.keeper.Step(l.ctx) }); got["delete"] != 1 || !errors.Is(err, errFlaky) {
		t.Errorf("the step made the requests %v, and ended with %v", got, err)
	}
}
