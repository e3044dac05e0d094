package recovery

import (
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
)

func TestNoToolHandsOutDataFromALostHead(t *testing.T) {
	eachLoss(t, func(s *lossScene, loss head.Loss, lose func()) {
		for _, n := range s.Nodes() {
			n.Kill()
		}
		lose()
		for _, n := range s.Nodes() {
			s.requireNoStart(n, loss)
		}
		to := strings.Replace(s.BucketURL(), "/"+cluster.Prefix+"?", "/restored?", 1)
		for _, command := range [][]string{{"restore", "--to", to}, {"inspect", "key", "k"}, {"inspect", "chunk", "2"}, {"inspect", "snapshot", "2"}} {
			if said, err := s.cairn("", command...); err == nil || !strings.Contains(said, head.Remedy) {
				s.t.Errorf("%v was not refused with the remedy: %v: %s", command, err, said)
			}
		}
	})
}
