package sim

import (
	"cmp"
	"encoding/json"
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
	"testing"
)

// A build for each mistake would take most of CI's time, so the mistakes share one. In it, each function that a
// mistake changes has a changed copy, and begins by calling that copy if the environment names the mistake.
// A mistake that changes more than the bodies of functions gets a build of its own.

// chosenMistake is the variable that names a mistake, by its place in the list.
const chosenMistake = "CAIRNTEST_MISTAKE"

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

	verdict := regexp.MustCompile(`(?m)_test\.go:\d+: ((seed \d+: )?at .*)$`)
	for i, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			binary := sharedBinary
			if !isShared[i] {
				t.Log("it needs a build of its own")
				binary = build(t, m.apply(t))
			}
			run := exec.CommandContext(t.Context(), binary, m.arguments()...)
			run.Env = append(os.Environ(), fmt.Sprint(chosenMistake, "=", i))
			output, _ := run.CombinedOutput()
			caught := verdict.FindSubmatch(output)
			if caught == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", caught[1])
		})
	}
}

// arguments are those with which the simulation's test binary looks for m.
func (m mistake) arguments() []string {
	if m.story != "" {
		return []string{"-test.run", m.story}
	}
	return []string{"-test.run", cmp.Or(m.search, "TestSeeds"), "-failures=1", fmt.Sprint("-first=", m.seed), fmt.Sprint("-seeds=", searchSeeds)}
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
