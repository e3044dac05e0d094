package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcome = "CAIRNTEST_OUTCOME"

// TestMarked is the subject of the test below.
func TestMarked(t *testing.T) {
	if os.Getenv(outcome) == "" {
		t.Skip("another test runs this one")
	}
	Bug(t, "B1", "the symptom")
	if message := os.Getenv(outcome); message != "fixed" {
		t.Fatal(message)
	}
}

func TestAMarkedTestPassesOnlyWhileItShowsItsBug(t *testing.T) {
	for message, want := range map[string]string{
		"the symptom":    "--- SKIP: TestMarked",
		"fixed":          "bug B1 did not show",
		"something else": "failed, but not with",
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
		cmd.Env = append(os.Environ(), outcome+"="+message)
		output, err := cmd.CombinedOutput()
		if !strings.Contains(string(output), want) || (err == nil) != (message == "the symptom") {
			t.Errorf("with %q: %v, and no %q in:\n%s", message, err, want, output)
		}
	}
}
