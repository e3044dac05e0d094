package recovery

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func startWithHeirs(t *testing.T) *lossScene {
	t.Parallel()
	return newLossScene(t, cluster.Config{Nodes: 3, Flags: []string{"--succession", "always", "--leader-timeout", "2s"}, EmulatorFlags: quickBucket, Proxies: true})
}

// awaitOpenLine returns the leader, once every node has heard that the line of succession is open.
func (s *lossScene) awaitOpenLine() (leader *cluster.Node) {
	s.must(cluster.Await(s.ctx, "the line to open", func(ctx context.Context) error {
		showing := func(gauge string) []*cluster.Node {
			return slices.DeleteFunc(s.Nodes(), func(n *cluster.Node) bool {
				metrics, err := n.Get(ctx, "/metrics")
				return err != nil || !bytes.Contains(metrics, []byte("\n"+gauge+" 1\n"))
			})
		}
		leaders := showing("etcd_server_is_leader")
		if len(leaders) != 1 || len(showing("cairn_succession_open")) != 3 {
			return errors.New("some node has not heard of it, or none leads")
		}
		leader = leaders[0]
		return nil
	}))
	return leader
}

func (s *lossScene) confirmAt(n *cluster.Node, key string) {
	c := clustertest.Client(s.t, n.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, c, key) }))
}

// inheritUnseen has an heir, of which the bucket has no trace, confirm a write. The old leader stays cut off, with one that it cannot confirm.
func (s *lossScene) inheritUnseen() (old *cluster.Node, reconnect func()) {
	s.awaitOpenLine()
	reconnect = s.cutFromBucket()
	old = s.awaitOpenLine()
	s.Isolate(old)
	ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
	defer cancel()
	_ = s.write(ctx, clustertest.Client(s.t, old.ClientAddress), "stranded") // only what is confirmed must be kept
	s.confirmAt(s.Others(old)[0], "inherited")
	return old, reconnect
}

func (s *lossScene) crashUnderAnHeir(oldLeaderFollows bool) {
	old, reconnect := s.inheritUnseen()
	if oldLeaderFollows {
		s.Heal()
		s.confirmAt(old, "followed")
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.Heal()
	reconnect()
}

func (s *lossScene) requireWholeRecoveryFrom(loss head.Loss) {
	for _, n := range s.Nodes() {
		s.requireNoStart(n, loss)
	}
	s.recover(string(loss))
	s.startAll()
	s.requireAllKept()
}

func TestARebuildKeepsTheWritesOfAnHeirThatNoHeadNamed(t *testing.T) {
	s := startWithHeirs(t)
	s.writeSome("early")
	s.awaitFlush()
	s.crashUnderAnHeir(false)
	s.replaceHead(nil)
	s.requireWholeRecoveryFrom(head.Missing)
}

// Nodes seldom write their records, so these may be no newer than the head that is put back. Only the disks then tell of a later one.
func TestDisksThatFollowedAnUnclaimedHeirStillShowThatTheHeadWasPutBack(t *testing.T) {
	s := startWithHeirs(t)
	s.writeSome("early")
	s.awaitOpenLine()
	s.awaitFlush()
	older := s.download()
	maps.DeleteFunc(older, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "nodes/") })
	older["head"] = s.readHead()
	s.awaitFlush() // with no more entries, so the logs say nothing against the older head
	s.crashUnderAnHeir(true)
	s.upload(older)
	s.requireWholeRecoveryFrom(head.RolledBack)
}

// The old leader still reaches the bucket, and the head names it.
func TestNoCopyThatIsMadeBesideAnUnclaimedHeirPassesForWhole(t *testing.T) {
	s := startWithHeirs(t)
	s.writeSome("early")
	s.awaitFlush()
	old, _ := s.inheritUnseen()
	s.must(s.Emulator().ResetClient(s.ctx, old.Name))
	for _, command := range [][]string{{"restore", "--time", time.Now().Format(time.RFC3339Nano)}, {"backup"}} {
		to := strings.Replace(s.BucketURL(), "/"+cluster.Prefix+"?", "/"+command[0]+"?", 1)
		if said, err := s.cairn("", append(command, "--to", to)...); err == nil || !strings.Contains(said, "may have later") {
			t.Errorf("cairn %s did not say that the bucket lacks writes: %v", command[0], err)
		}
	}
}
