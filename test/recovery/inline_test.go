package recovery

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
)

func TestWritesThatANodeRestoredFromInsideTheHeadOutliveIt(t *testing.T) {
	s := startLoss(t, 1)
	n := s.Nodes()[0]
	s.writeSome("inline")
	n.Kill()
	s.must(n.WipeDisk())
	before := len(n.Log())
	s.must(n.Start())
	s.must(cluster.Await(s.ctx, "the restore", func(context.Context) error {
		if !strings.Contains(n.Log()[before:], "restored from the bucket") {
			return errors.New("it is not in the log")
		}
		return nil
	}))
	n.Kill() // while it waits out the lease, so it has uploaded nothing
	// It may have had no time to write this file, which is never synced either.
	s.must(os.RemoveAll(filepath.Join(n.DataDir, "last-head")))

	s.replaceHead(nil)
	s.requireNoStart(n, head.Missing)
	s.recover()
	s.must(n.Start())
	s.requireAllKept()
	s.must(cluster.Await(s.ctx, "the copy to be deleted", func(context.Context) error {
		if _, err := os.Stat(filepath.Join(n.DataDir, "inline-chunks")); err == nil {
			return errors.New("it is still there")
		}
		return nil
	}))
}
