package clustertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	// EvidenceVariable names the directory in which failed tests keep their logs. Without it they use the temporary one.
	EvidenceVariable = "CAIRN_TEST_EVIDENCE"
	// Quote begins each line of a process's log in a test's output, which tells those from the test's own words.
	Quote         = "| "
	logLinesShown = 40
)

// KeepLogsIfFailed has a failed test show the end of each log in dir, and keep a copy of all that is there.
func KeepLogsIfFailed(t testing.TB, dir string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			beforeStacks, _, _ := strings.Cut(string(log), "SIGQUIT: quit\n")
			lines := strings.SplitAfter(beforeStacks, "\n")
			t.Logf("%s ends:\n%s", filepath.Base(path), Quote+strings.Join(lines[max(0, len(lines)-logLinesShown):], Quote))
		}
		kept, err := os.MkdirTemp(os.Getenv(EvidenceVariable), "cairn-logs-")
		if err == nil {
			err = os.CopyFS(kept, os.DirFS(dir))
		}
		if err != nil {
			t.Log("could not keep the logs:", err)
			return
		}
		t.Log("the whole logs are in", kept)
	})
}
