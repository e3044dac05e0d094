package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// A build for each mistake would take most of CI's time, so the mistakes share one. In it, each function that a
// mistake changes has a changed copy, and begins by calling that copy if the environment names the mistake.
// A mistake that changes more than the bodies of functions gets a build of its own.

// chosenMistake is the variable that names a mistake, by its place in the list.
const chosenMistake = "CAIRNTEST_MISTAKE"

var reseed = flag.Bool("reseed", false, "try only the mistakes that have seeds, and note in the source the seed that now catches each")

// This needs no build, so that a short run notices a mistake that has gone stale.
func TestEachMistakeStillApplies(t *testing.T) {
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) { m.apply(t) })
	}
}

func TestEachMistakeIsCaught(t *testing.T) {
	if hurried() {
		t.Skip("it builds the simulation again, and searches seeds for each mistake")
	}
	shared := sharedBuild{}
	isShared := make([]bool, len(mistakes))
	for i, m := range mistakes {
		isShared[i] = shared.add(t, i, m.apply(t))
	}
	sharedBinary := build(t, shared.sourceFiles())
	if output, err := exec.CommandContext(t.Context(), sharedBinary, "-test.run=^TestSeeds$", "-seeds=20").CombinedOutput(); err != nil {
		t.Fatalf("the shared build fails with no mistake chosen: %v\n%s", err, output)
	}

	for i, m := range mistakes {
		if *reseed && m.story != "" {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			binary := sharedBinary
			if !isShared[i] {
				t.Log("it needs a build of its own")
				binary = build(t, m.apply(t))
			}
			p := planted{t: t, binary: binary, index: i}
			if m.story != "" {
				p.require(p.run("-test.run", m.story, "-test.failfast", "-test.cpu=1", "-test.parallel=1"))
				return
			}
			// A search starts a seed on every core, so the one that is expected to do goes first, by itself.
			search := []string{"-test.run", cmp.Or(m.search, "TestSeeds"), "-failures=1", fmt.Sprint("-first=", m.seed)}
			output := p.run(append(search, "-seeds=1", "-test.cpu=1")...)
			if !verdict.Match(output) {
				output = p.run(append(search, fmt.Sprint("-seeds=", searchSeeds))...)
			}
			if seed := p.require(output); seed != fmt.Sprint(m.seed) {
				t.Logf("its seed has moved from %d to %s: -reseed notes that", m.seed, seed)
				if *reseed {
					m.noteSeed(t, seed)
				}
			}
		})
	}
}

// verdict is how a story or a search says that a check has failed.
var verdict = regexp.MustCompile(`(?m)_test\.go:\d+: ((?:seed (\d+): )?at .*)$`)

// A planted mistake is one that has been compiled into this package's tests.
type planted struct {
	t      *testing.T
	binary string
	index  int
}

func (p planted) run(arguments ...string) (output []byte) {
	run := exec.CommandContext(p.t.Context(), p.binary, arguments...)
	run.Env = append(os.Environ(), fmt.Sprint(chosenMistake, "=", p.index))
	output, err := run.CombinedOutput()
	if run.ProcessState == nil {
		p.t.Fatal(err)
	}
	p.t.Logf("%.1f core-seconds", (run.ProcessState.UserTime() + run.ProcessState.SystemTime()).Seconds())
	return output
}

// require fails unless a run has caught the mistake. It returns the seed that did, if it was a search.
func (p planted) require(output []byte) (seed string) {
	caught := verdict.FindSubmatch(output)
	if caught == nil {
		p.t.Fatalf("not caught:\n%s", output)
	}
	p.t.Logf("%s", caught[1])
	return string(caught[2])
}

var notingSeed sync.Mutex

// noteSeed changes m's seed in this package's source.
func (m mistake) noteSeed(t *testing.T, seed string) {
	notingSeed.Lock()
	defer notingSeed.Unlock()
	old := regexp.MustCompile(`(name: ` + regexp.QuoteMeta(strconv.Quote(m.name)) + `,.* seed: )\d+`)
	files, _ := filepath.Glob("*_test.go")
	for _, file := range files {
		if text := readSource(t, file); old.MatchString(text) {
			mustSucceed(t, os.WriteFile(file, []byte(old.ReplaceAllString(text, "${1}"+seed)), 0o644))
			return
		}
	}
	t.Errorf("no line has both its name and its seed, which is now %s", seed)
}

// sourceFiles are the texts of Go files, by their absolute paths.
type sourceFiles map[string]string

// apply returns the files that m changes, as it leaves them.
func (m mistake) apply(t *testing.T) sourceFiles {
	t.Helper()
	changed := sourceFiles{}
	for _, e := range m.edits {
		path, err := filepath.Abs(filepath.Join("..", "..", "internal", e.file))
		mustSucceed(t, err)
		text := cmp.Or(changed[path], readSource(t, path))
		if n := strings.Count(text, e.old); n != 1 {
			t.Fatalf("%s has %q %d times: bring the mistake %q up to date", e.file, e.old, n, m.name)
		}
		changed[path] = strings.Replace(text, e.old, e.new, 1)
	}
	return changed
}

// build returns the path of this package's test binary, made with those files in place of the shipped ones.
func build(t *testing.T, files sourceFiles) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "_", filepath.Base(path)))
		mustSucceed(t, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	mustSucceed(t, err)
	overlayPath, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.test")
	mustSucceed(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// A sharedBuild has the files that its mistakes change, by their paths.
type sharedBuild map[string]*sharedFile

type sharedFile struct {
	goFile
	calls  []string // for each function, the statements that call its copies
	copies string
}

// add takes in the files that mistake i changes, unless it changes more than the bodies of functions.
func (b sharedBuild) add(t *testing.T, i int, changed sourceFiles) bool {
	mutants := map[string]goFile{}
	for path, text := range changed {
		if b[path] == nil {
			shipped := parseSource(t, readSource(t, path))
			b[path] = &sharedFile{goFile: shipped, calls: make([]string, len(shipped.functions))}
		}
		if mutants[path] = parseSource(t, text); !slices.Equal(mutants[path].between, b[path].between) {
			return false
		}
	}
	for path, mutant := range mutants {
		shipped := b[path]
		for n, f := range mutant.functions {
			if mutant.bodies[n] != shipped.bodies[n] {
				name := fmt.Sprint(f.Name.Name, "WithMistake", i)
				shipped.calls[n] += fmt.Sprintf("if chosenMistake == %q { %s }; ", strconv.Itoa(i), returnCall(f, name))
				shipped.copies += mutant.renamed(f, name) + "\n"
			}
		}
	}
	return true
}

func (b sharedBuild) sourceFiles() sourceFiles {
	all := sourceFiles{}
	for path, f := range b {
		for n, body := range f.bodies {
			all[path] += f.between[n] + f.calls[n] + body
		}
		all[path] += f.between[len(f.bodies)] + f.copies
		all[filepath.Join(filepath.Dir(path), "chosenmistake.go")] = fmt.Sprintf("package %s; import \"os\"; var chosenMistake = os.Getenv(%q)", f.pkg, chosenMistake)
	}
	return all
}

// returnCall returns the statement by which f hands its work to its copy of that name.
// The compiler refuses it if f has a receiver or a parameter with no name.
func returnCall(f *ast.FuncDecl, name string) string {
	if f.Recv != nil {
		name = fieldNames(f.Recv) + "." + name
	}
	if f.Type.TypeParams != nil {
		name += "[" + fieldNames(f.Type.TypeParams) + "]"
	}
	call := name + "(" + fieldNames(f.Type.Params) + ")"
	if f.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

func fieldNames(list *ast.FieldList) string {
	var names []string
	for _, field := range list.List {
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
		if _, variadic := field.Type.(*ast.Ellipsis); variadic {
			names[len(names)-1] += "..."
		}
	}
	return strings.Join(names, ", ")
}

// A goFile is a file's text, cut at the braces of its functions.
type goFile struct {
	pkg, text string
	functions []*ast.FuncDecl
	bodies    []string
	between   []string // the text before each body, and after the last
}

func parseSource(t *testing.T, text string) goFile {
	t.Helper()
	parsed, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	mustSucceed(t, err)
	file, done := goFile{pkg: parsed.Name.Name, text: text}, 0
	for _, declaration := range parsed.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok {
			from, to := offset(f.Body.Lbrace)+1, offset(f.Body.Rbrace)
			file.functions, file.between, file.bodies = append(file.functions, f), append(file.between, text[done:from]), append(file.bodies, text[from:to])
			done = to
		}
	}
	file.between = append(file.between, text[done:])
	return file
}

// offset is for a position in the first file of its set, where they count from 1.
func offset(p token.Pos) int { return int(p) - 1 }

// renamed returns the text of f under another name.
func (g goFile) renamed(f *ast.FuncDecl, name string) string {
	return g.text[offset(f.Pos()):offset(f.Name.Pos())] + name + g.text[offset(f.Name.End()):offset(f.End())]
}

func readSource(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	mustSucceed(t, err)
	return string(text)
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
