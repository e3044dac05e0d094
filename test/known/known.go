// Package known marks the tests of bugs that are still open, which docs/known-issues.md lists. README.md maps those to their tests.
//
// Such a test is written as if the bug were fixed. Its first line is a call of [Bug] or [SlowBug], which runs the
// rest in a second process and expects it to fail there. Whoever fixes the bug deletes that line.
package known

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showing names, in the second process, the test that is to run as it is written.
const showing = "CAIRNTEST_SHOW_BUG"

// -known shows the remaining open bugs too. It is off because their tests would slow CI, or fail it by chance. Give it when you
// work on one, or to see that the list is still true. See journal/811-switches-that-had-no-page.md.
var slow = flag.Bool("known", false, "also run the tests of open bugs that are slow, or that depend on chance")

// Bug expects the calling test to fail, with output that matches the regular expression symptom. The test is then
// reported as skipped. If it passes, or fails in another way, it is reported as failed.
func Bug(t *testing.T, id, symptom string) {
	t.Helper()
	if os.Getenv(showing) == t.Name() {
		return
	}
	output, err := rerun(t)
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of bug %s can't run here:\n%s", id, output)
	case err == nil:
		t.Fatalf("bug %s did not show. If it is fixed, unmark this test and take it out of test/known/README.md and docs/known-issues.md:\n%s", id, output)
	case !regexp.MustCompile(symptom).Match(output):
		t.Fatalf("the test of bug %s failed, but not with %q: %v\n%s", id, symptom, err, output)
	}
	t.Skipf("expected failure: bug %s is still open:\n%s", id, output)
}

// SlowBug is [Bug] for a test that takes too long for every run, or that does not always show its bug.
// It runs only with the flag -known.
func SlowBug(t *testing.T, id, symptom string) {
	t.Helper()
	if !*slow {
		t.Skipf("bug %s is still open: -known shows it", id)
	}
	Bug(t, id, symptom)
}

// rerun runs the test alone in a new process, with the flags that this one was given.
func rerun(t *testing.T) ([]byte, error) {
	parts := strings.Split(t.Name(), "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(parts, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.timeout" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), self, args...)
	cmd.Env = append(os.Environ(), showing+"="+t.Name())
	return cmd.CombinedOutput()
}
