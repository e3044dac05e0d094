package archive_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestADeleteThatHungIsLeftForTheNextListing(t *testing.T) {
	l := NewLeader(t, Options{Parallelism: 1}, Policy{})
	l.Run(3, 4)
	l.Replace(objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1, Last: l.Latest.Tip}), []byte("x"))
	l.TakeOver()
	l.Run(1, 0) // which lists the bucket
	l.Bucket.Intercept(func(verb, _ string) error {
		if verb != "delete" {
			return nil
		}
		l.Now = l.Now.Add(15 * time.Second)
		return ErrFlaky
	})
	var err error
	if got := l.Bucket.Count(func() { err = l.Keeper.Step(l.Ctx) }); got["delete"] != 1 || !errors.Is(err, ErrFlaky) {
		t.Errorf("the step made the requests %v, and ended with %v", got, err)
	}
}
