package faults

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/faults/record"
)

func TestALeaderIsReplacedWhileTheBucketAllowsThreeReadsASecond(t *testing.T) {
	tr := begin(t, setup{})
	leader := tr.leader()
	tr.setBucket(func(s *emulator.Settings) { s.ReadsPerSecond = 3 })
	leader.Kill()
	tr.awaitSuccessor(leader)
	tr.carryOn()
	tr.setBucket(func(s *emulator.Settings) { s.ReadsPerSecond = 0 })
	tr.requireNoFailures(tr.end(), func(op *record.Op) bool { return op.Endpoint == leader.ClientAddress })
}
