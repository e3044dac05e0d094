package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/known"
)

// moveAndGoOn returns a running cluster in its new home, and the objects that the move has changed in the original.
func moveAndGoOn(t *testing.T) (s *lossScene, closing map[string][]byte) {
	original := startQuick(t, 1)
	original.writeSome("early")
	original.must(original.Nodes()[0].Stop(original.ctx))
	copied := original.download()
	s = newLossScene(t, cluster.Config{Replicas: 1, NoInit: true, EmulatorFlags: quickBucket})
	s.upload(copied)
	s.succeed("is closed", "adopt", "--from", original.BucketURL())
	_, err := s.AddNode()
	s.must(err)
	s.confirmed = original.confirmed
	s.writeSome("late")
	closing = original.download()
	maps.DeleteFunc(closing, func(name string, data []byte) bool { return bytes.Equal(data, copied[name]) })
	return s, closing
}

func TestANewHomeServesThoughAJobStillCopiesItsOriginal(t *testing.T) {
	known.Bug(t, "chores-6", "it has halted")
	s, closing := moveAndGoOn(t)
	s.upload(closing)
	_, err := s.AwaitHead(s.ctx, "the cluster to go on", func(h head.Head) bool {
		if strings.Contains(s.Nodes()[0].Log(), "still copies") {
			t.Fatal("it has halted")
		}
		return !h.Released
	})
	s.must(err)
	s.requireAllKept()
}

// This is the bucket once an operator has put the newest head back over the closed one.
func TestANewHomeMendsTheRestOfAClosingThatWasCopiedToIt(t *testing.T) {
	s, closing := moveAndGoOn(t)
	name, own := s.readIdentity()
	delete(closing, "head")
	s.upload(closing)
	s.must(cluster.Await(s.ctx, "the identity to be mended", func(ctx context.Context) error {
		if strings.Contains(s.Nodes()[0].Log(), "the cluster has moved") {
			t.Fatal("the leader takes its home for closed")
		}
		data, _, _ := s.objects.Get(ctx, name)
		if found, err := head.DecodeIdentity(data); found.ID != own.ID {
			return fmt.Errorf("it is %+v: %v", found, err)
		}
		return nil
	}))
	n := s.Nodes()[0]
	s.must(errors.Join(n.Stop(s.ctx), n.Start(), n.AwaitReady(s.ctx)))
	s.requireAllKept()
	s.succeed("holds", "restore", "--to", "file://"+t.TempDir()+"/drill") // which needs the ledger
}
