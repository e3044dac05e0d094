package recovery

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

// putUntilSpilled writes several times what the backlog may hold in memory, and returns the keys.
func (s *scene) putUntilSpilled(n *cluster.Node, prefix string) (keys []string) {
	for i := range 40 {
		keys = append(keys, fmt.Sprintf("%s-%02d", prefix, i))
		s.put(n, keys[i], strings.Repeat("x", 20_000))
	}
	if files, _ := filepath.Glob(filepath.Join(n.DataDir, "chunks*.spill")); len(files) == 0 {
		s.t.Fatalf("%s has spilled nothing", n)
	}
	return keys
}

func TestTheSurvivorsSpillIsKeptAndLongerOnesNeverComeBack(t *testing.T) {
	s := start(t, "--outage-lease", "1h", "--backlog-bytes", "200000")
	down := emulator.Defaults()
	down.Outage = emulator.OutageErrors
	s.must(s.Emulator().Set(s.ctx, down))
	want := append([]string{"flushed"}, s.putUntilSpilled(s.survivor, "kept")...)
	s.other.Pause() // so that the survivor's disk is needed for the next write
	s.put(s.survivor, "flushed", "")
	s.survivor.Kill()
	s.other.Resume()
	s.putUntilSpilled(s.other, "lost")
	s.other.Pause()
	s.leader.Kill()

	s.must(s.Emulator().Set(s.ctx, emulator.Defaults()))
	s.must(s.survivor.Start())
	_, err := s.cairn("yes\n", "recover", "--leader-is-dead")
	s.must(err)
	s.requireKeys(s.survivor, want...)
	s.put(s.survivor, "new", "")
	s.must(s.leader.Start())
	s.other.Resume()
	for _, n := range s.Nodes() {
		s.requireKeys(n, append(want, "new")...)
	}
	_, err = s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	s.verify()
}
