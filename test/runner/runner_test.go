package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const sampleTests = `package sample

import ("net"; "os"; "syscall"; "testing"; "time")

func listen(t *testing.T) {
	if _, err := net.Listen("tcp", "127.0.0.1:21000"); err != nil { t.Fatal(err) }
	time.Sleep(time.Second)
}
func TestListens(t *testing.T) { listen(t) }
func TestListensToo(t *testing.T) { listen(t) }
func TestHasItsEnvironment(t *testing.T) { if os.Getenv("SAMPLE") != "given" { t.Fail() } }
func TestIsExcused(t *testing.T) { t.Skip("a good reason") }

func TestBadlyFails(t *testing.T) { t.Run("inside", func(t *testing.T) {
	for range 50 { t.Log("a step") }
	t.Error("the symptom")
	t.Log("n0.log ends:\n| a line of a node")
}) }
func TestBadlySkips(t *testing.T) { t.Run("inside", func(t *testing.T) { t.Skip("a busy machine") }) }
func TestBadlyVanishes(t *testing.T) { syscall.Exit(0) }
func TestBadlyDies(t *testing.T) { syscall.Kill(os.Getpid(), syscall.SIGKILL) }
`

func TestOnlyAVerdictOrAnExpectedSkipPasses(t *testing.T) {
	clustertest.SkipIfShort(t)
	dir := t.TempDir()
	if err := os.CopyFS(dir, fstest.MapFS{
		"go.mod":         {Data: []byte("module sample\ngo 1.26\n")},
		"sample_test.go": {Data: []byte(sampleTests)},
		costsFile:        {Data: []byte("tests . * 1 0.01 1\n")},
		skipsFile:        {Data: []byte("a good reason\n")},
	}); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-o", filepath.Join(dir, "bin/runner"), ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	const tests = "tests shared each SAMPLE=given go test .\n"
	for name, c := range map[string]struct {
		table  string
		args   []string
		passes bool
		prints []string
	}{
		"all": {table: tests, prints: []string{
			"the symptom", "a busy machine", "without a verdict", "FAIL . TestBadlyDies",
			"| a line of a node", "the symptom\nFAIL . TestBadlyFails\n     log:    bin/failed/",
			"/tests/TestBadlyFails.log\n     repeat: .ci/run -run '^. TestBadlyFails$' tests\n",
			"\n4 passed, 5 failed, 1 skipped\n"}},
		"some tests":        {table: tests, args: []string{"-run", "Test[^B]"}, passes: true, prints: []string{"\n3 passed, 0 failed, 1 skipped\n"}},
		"a pattern to skip": {table: "tests shared each SAMPLE=given go test -skip Badly .\n", passes: true, prints: []string{"\n3 passed, 0 failed, 1 skipped\n"}},
		"starved":           {table: tests, args: []string{"-starve", "-run", "Test[^B]"}, passes: true, prints: []string{"\n3 passed, 0 failed, 1 skipped\n"}},
		"a stage":           {table: tests + "other idle whole true\n", args: []string{"other"}, passes: true, prints: []string{"\n1 passed, 0 failed, 0 skipped\n"}},
		"pools that take turns": {passes: true, prints: []string{"\n5 passed, 0 failed, 0 skipped\n"}, table: `tests shared whole rm quiet
calm quiet whole rm idle confined online && sleep 0.2 && touch quiet
one idle whole sleep 0.2 && touch idle
two confined whole sleep 0.2 && touch confined
three online whole sleep 0.2 && touch online
`},
		"a failed command":   {table: "other idle whole echo oh; false\n", prints: []string{"oh\n", "\n0 passed, 1 failed, 0 skipped\n"}},
		"a failed build":     {table: "tests shared build false\n" + tests, prints: []string{"stage tests: false"}},
		"an empty stage":     {table: "tests shared each go test -run None .\n", prints: []string{"has no tests"}},
		"an unknown stage":   {table: tests, args: []string{"test"}, prints: []string{`no stage "test"`}},
		"a filter of no use": {table: tests, args: []string{"-run", "None"}, prints: []string{"no test matches"}},
	} {
		t.Run(name, func(t *testing.T) {
			runner := exec.Command("bin/runner", c.args...)
			runner.Dir, runner.Stdin = dir, strings.NewReader(c.table)
			output, err := runner.CombinedOutput()
			if (err == nil) != c.passes {
				t.Errorf("it ended with %v:\n%s", err, output)
			}
			for _, want := range c.prints {
				if !strings.Contains(string(output), want) {
					t.Errorf("it did not print %q:\n%s", want, output)
				}
			}
		})
	}
	if kept, _ := filepath.Glob(filepath.Join(dir, "bin/failed/*/tests/TestBadlyFails.log")); len(kept) != 1 {
		t.Errorf("the other runs have left %q of a failure's log", kept)
	}
}
