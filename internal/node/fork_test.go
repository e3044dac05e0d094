package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
)

func TestARestoreRefusesWhatADeposedLeaderPutOverAHeadThatWasPutBack(t *testing.T) {
	t.Parallel()
	b := newBranch(t)
	restore := func(at archive.RestorePoint) error {
		_, _, err := bootstrap.Fork(t.Context(), b.parts.archive, archive.New(memory.New(time.Now), archive.Options{}), at, 77)
		return err
	}
	b.flush(puts("confirmed", 1)...)
	confirmed := archive.RestorePoint{Revision: b.head.Tip.Revision}
	successor := head.Node{Member: head.Member{Name: "b", Incarnation: 1}, Seen: b.head.Mark()}
	successor.Seen.Epoch, successor.Seen.Counter, successor.Seen.Holder = b.head.Epoch+1, b.head.Counter+1, successor.Member
	b.head.Pending = 1
	b.flush(puts("unconfirmed", 1)...)
	b.must(restore(archive.RestorePoint{})) // nothing speaks against the head yet

	b.must(b.parts.archive.PutNode(t.Context(), successor))
	if err := restore(archive.RestorePoint{}); !errors.Is(err, head.RolledBack) {
		t.Errorf("the restore of a write that was never confirmed ended with %v", err)
	}
	b.must(restore(confirmed))
}
