package recovery

import "testing"

// To put objects back deletes none, so the later chunks are the only trace.
func TestFlushedWritesSurviveThoughTheHeadTheRecordsAndEveryDiskArePutBack(t *testing.T) {
	s := startLoss(t, 3, "--lease", "15s", "--leader-timeout", "2s")
	s.writeSome("early")
	s.awaitFlush()
	for _, n := range s.Nodes() {
		s.must(n.BackUpDisk())
	}
	older := s.download()
	s.writeSome("late")
	s.awaitFlush()
	s.killAll()
	for _, n := range s.Nodes() {
		s.must(n.RollBackDisk())
	}
	s.putBack(older)
	s.startAll()
	s.requireAllKept()
}
