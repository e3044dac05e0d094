package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// -clocks tries real nodes whose clocks are hours wrong, which showed two bugs. It is off because it compiles the standard library
// again. Give it after a change to retention or to restoring by time. See journal/103-wrong-clocks.md.
var clocks = flag.Bool("clocks", false, "run the tests of wrong wall clocks, which compile the standard library again")

// jumpingNow replaces the start of time.Now. It is five hours ahead from the Unix
// time $JUMP_FROM until $JUMP_TO.
const jumpingNow = `var jumpFrom, jumpTo = envSeconds("JUMP_FROM"), envSeconds("JUMP_TO")

func envSeconds(name string) int64 { text, _ := syscall.Getenv(name); n, _ := atoi(text); return int64(n) }

func Now() Time {
	sec, nsec, mono := runtimeNow()
	if jumpFrom <= sec && sec < jumpTo {
		sec += 5 * 3600
	}
`

// startJumping returns a cluster, and a node for it whose wall clock can be made to jump.
func startJumping(t *testing.T, flags ...string) (*scene, *cluster.Node) {
	if !*clocks {
		t.Skip("give -clocks")
	}
	t.Parallel()
	s, dir := &scene{t: t}, t.TempDir()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	s.must(err)
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	s.must(err)
	changed := strings.NewReplacer("import (", "import (\n\"syscall\"", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", jumpingNow).Replace(string(source))
	s.must(os.WriteFile(filepath.Join(dir, "time"), []byte(changed), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: filepath.Join(dir, "time")}})
	s.must(err)
	s.must(os.WriteFile(filepath.Join(dir, "overlay"), overlay, 0o600))
	binary := filepath.Join(dir, "cairn")
	if said, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay"), "-o", binary, "../../cmd/cairn").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	s.begin(cluster.Config{Replicas: 1, Flags: flags})
	n, err := s.NewNode()
	s.must(err)
	n.Binary = binary
	s.must(s.Prepare()) // which takes seconds, so it comes before a test chooses when the clock jumps
	return s, n
}

func (s *scene) startAhead(n *cluster.Node, from, to time.Time) {
	n.Env = append(n.Env, fmt.Sprint("JUMP_FROM=", from.Unix()), fmt.Sprint("JUMP_TO=", to.Unix()))
	s.must(n.Start())
	s.must(n.AwaitReady(s.ctx))
}

func TestRestoreByTimeIsExactDuringAndAfterAJumpOfTheLeadersClock(t *testing.T) {
	s, n := startJumping(t)
	jump := time.Now().Truncate(time.Second).Add(5 * time.Second)
	s.startAhead(n, jump, jump.Add(3*time.Second))
	// One write in the middle of each second, so that --time can tell them apart.
	lastBy, revision := map[time.Time]int64{}, int64(0)
	for time.Now().Before(jump.Add(6 * time.Second)) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1300 * time.Millisecond)))
		revision = s.put(n, "k", "")
		lastBy[time.Now().Truncate(time.Second).Add(time.Second)] = revision
	}
	s.must(n.Stop(s.ctx))
	for then, want := range lastBy {
		to := strings.Replace(s.BucketURL(), cluster.Prefix, fmt.Sprint("at-", then.Unix()), 1)
		if said, err := s.cairn("", "restore", "--time", then.Format(time.RFC3339), "--to", to); err != nil || !strings.Contains(said, fmt.Sprintf("as of revision %d,", want)) {
			t.Errorf("%v after the jump: want revision %d: %v", then.Sub(jump), want, err)
		}
	}
}

func TestALeaderThatStartsHoursAheadKeepsTheHistory(t *testing.T) {
	s, n := startJumping(t, "--snapshot-bytes", "1", "--delete-grace", "0s")
	s.must(n.Start())
	s.must(n.AwaitReady(s.ctx))
	awaitSnapshots := func(count int) {
		s.must(cluster.Await(s.ctx, "snapshots", func(ctx context.Context) error {
			s.put(n, "k", "v")
			if h, err := s.Head(ctx); err != nil || len(h.Snapshots) < count && h.Floor == (head.Head{}).Floor {
				return errors.Join(err, errors.New("too few"))
			}
			return nil
		}))
	}
	first := s.put(n, "k", "v")
	awaitSnapshots(3)
	s.must(n.Stop(s.ctx))
	s.startAhead(n, time.Now(), time.Now().Add(time.Hour))
	if h, _ := s.Head(s.ctx); time.Until(time.UnixMilli(h.Written)) < time.Hour {
		t.Fatal("the leader's clock is not ahead")
	}
	awaitSnapshots(6) // so the new leader has kept house three times
	_, err := clustertest.Client(t, n.ClientAddress).Get(s.ctx, "k", clientv3.WithRev(first))
	if errors.Is(err, rpctypes.ErrCompacted) {
		t.Fatal("history of a few seconds ago is gone")
	}
	s.must(err)
}
