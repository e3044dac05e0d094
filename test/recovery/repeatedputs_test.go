package recovery

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

func TestTheOldKeyCanGoThoughSlowPutsWereRepeatedAndTheirLeaderPaused(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newLossScene(t, cluster.Config{Nodes: 3, Flags: []string{"--delete-grace", "1s", "--snapshot-bytes", "4096"}, Env: []string{"CAIRN_ENCRYPTION_KEY_FILE=" + keyFile}, EmulatorFlags: quickBucket})
	revision := s.plant()
	_, err := s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	stop := s.keepWriting()
	defer stop()
	s.must(s.Emulator().Set(s.ctx, emulator.Settings{TailRate: 0.1, TailLatency: emulator.Span{Min: 1500 * time.Millisecond, Max: 3 * time.Second}}))
	time.Sleep(5 * time.Second)

	leader, err := s.Leader(s.ctx)
	s.must(err)
	crypttest.Write(t, keyFile, "new", "old")
	newKey := crypttest.Ring(t, "new")
	_, err = s.AwaitHead(s.ctx, "the new key", func(h head.Head) bool { return h.Encryption[0] == newKey.Current() })
	s.must(err)
	leader.Pause()
	_, err = s.AwaitHead(s.ctx, "a successor", func(h head.Head) bool { return h.Holder.Name != leader.Name && h.Tip.Epoch == h.Epoch })
	s.must(err)
	leader.Resume() // the change waits for it
	_, err = s.AwaitHead(s.ctx, "the old key to be retired", func(h head.Head) bool { return slices.Equal(h.Encryption, newKey.Needed()) })
	s.must(err)
	time.Sleep(3 * time.Second) // for the last copies to land
	s.killAll()
	stop()

	crypttest.Write(t, keyFile, "new")
	s.must(s.Emulator().Set(s.ctx, emulator.Settings{}))
	s.startAll()
	s.requireSecrets(clientv3.WithRev(revision))
	s.requireAllKept()
	s.succeed("", "verify", keyFlag, keyFile)
}
