// Package lint holds the rules about structure and documents as tests, so that reviews can be about
// design. The table of packages in docs/design/architecture.md is their source.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	module       = "github.com/cairn-kv/cairn/"
	architecture = "docs/design/architecture.md"
	linesMax     = 800
)

var repository = os.DirFS("../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns those with one of the extensions, apart from tests.
func files(t *testing.T, extensions ...string) []string {
	return slices.DeleteFunc(filesAndTests(t, extensions...), func(name string) bool { return strings.HasSuffix(name, "_test.go") })
}

func filesAndTests(t *testing.T, extensions ...string) (names []string) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".cairn", "bin", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case slices.Contains(extensions, path.Ext(name)):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found no %v files: %v", extensions, err)
	}
	return names
}

func within(name string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return name == dir || strings.HasPrefix(name, dir+"/") })
}

func parse(t *testing.T, name string) (file *ast.File, imports []string) {
	file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, spec := range file.Imports {
		imports = append(imports, strings.Trim(spec.Path.Value, `"`))
	}
	return file, imports
}

// packages returns those in the table, from the top, and those marked pure.
func packages(t *testing.T) (all, pure []string) {
	_, table, _ := strings.Cut(read(t, architecture), "| package | owns |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	for row := range strings.Lines(table) {
		cells := strings.Split(row, "|")
		if len(cells) < 3 {
			t.Fatalf("%s: %q is not a row of the table", architecture, row)
		}
		for _, name := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cells[1], -1) {
			if all = append(all, name[1]); strings.Contains(cells[2], "*Pure.*") {
				pure = append(pure, name[1])
			}
		}
	}
	return all, pure
}

func TestImportsPointDownTheTableThatNamesEveryPackage(t *testing.T) {
	listed, _ := packages(t)
	for _, dir := range listed {
		if _, err := fs.Stat(repository, dir); err != nil {
			t.Errorf("%s: %v", architecture, err)
		}
	}
	rank := func(dir string) int {
		return slices.IndexFunc(listed, func(parent string) bool { return within(dir, parent) })
	}
	for _, name := range files(t, ".go") {
		dir := path.Dir(name)
		if within(dir, "test", "bench", "examples") {
			continue
		}
		if rank(dir) < 0 {
			t.Errorf("%s does not name the package of %s", architecture, name)
			continue
		}
		_, imports := parse(t, name)
		for _, imported := range imports {
			if imported, ours := strings.CutPrefix(imported, module); ours && rank(imported) < rank(dir) {
				t.Errorf("%s imports %s, which is not below it in %s", name, imported, architecture)
			}
		}
	}
}

// Package embed promises to leave its process alone, and internal/process exists to change it.
func TestOnlyTheCommandChangesTheProcess(t *testing.T) {
	changesProcess := regexp.MustCompile(`\b(os\.(Exit|Setenv|Chdir)|debug\.(SetGCPercent|SetMemoryLimit|FreeOSMemory)|slog\.SetDefault|` +
		`prometheus\.(MustRegister|Register|DefaultRegisterer)|grpclog\.SetLoggerV2)\b|runtime\.GOMAXPROCS\([^0]`)
	for _, name := range files(t, ".go") {
		_, imports := parse(t, name)
		for _, imported := range imports {
			if within(imported, module+"internal/process") && !within(name, "cmd") {
				t.Errorf("%s imports %s, which only cmd/ may", name, imported)
			}
		}
	}
	for _, name := range sourcesBehind(t, "embed") {
		if call := changesProcess.FindString(read(t, name)); call != "" {
			t.Errorf("%s is part of an embedded node, and uses %s", name, call)
		}
		_, imports := parse(t, name)
		for _, imported := range imports {
			if within(imported, "os/signal", "os/exec", "net/http/pprof") {
				t.Errorf("%s is part of an embedded node, and imports %s", name, imported)
			}
		}
	}
}

func TestPackageClientDoesNotBringInTheServer(t *testing.T) {
	for _, name := range sourcesBehind(t, "client") {
		if within(name, "embed", "bucket", "internal/node", "internal/server", "internal/watch", "internal/replication", "internal/storage", "internal/kv") {
			t.Errorf("importing package client brings in %s", name)
		}
	}
}

// sourcesBehind returns the files of the package in dir, and of each of our packages that it
// imports, directly or not.
func sourcesBehind(t *testing.T, dir string) (names []string) {
	all, dirs := files(t, ".go"), []string{dir}
	for i := 0; i < len(dirs); i++ {
		for _, name := range all {
			if path.Dir(name) != dirs[i] {
				continue
			}
			names = append(names, name)
			_, imports := parse(t, name)
			for _, imported := range imports {
				if imported, ours := strings.CutPrefix(imported, module); ours && !slices.Contains(dirs, imported) {
					dirs = append(dirs, imported)
				}
			}
		}
	}
	if len(dirs) == 1 {
		t.Fatalf("found none of our packages behind %s", dir)
	}
	return names
}

func TestPurePackagesTouchNothingOutside(t *testing.T) {
	_, pure := packages(t)
	if !slices.Contains(pure, "internal/replication/protocol") {
		t.Fatalf("%s marks only %v as pure", architecture, pure)
	}
	clock := regexp.MustCompile(`^(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$`)
	for _, name := range files(t, ".go") {
		if !within(name, pure...) {
			continue
		}
		file, imports := parse(t, name)
		for _, imported := range imports {
			// sync/atomic is allowed: it lets readers share a state, and never waits.
			if imported == "sync" || within(imported, "net", "os", "syscall", "math/rand", "crypto/rand", "golang.org/x/sys", "golang.org/x/sync") {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if x, ok := node.X.(*ast.Ident); ok && x.Name == "time" && clock.MatchString(node.Sel.Name) {
					t.Errorf("%s uses time.%s", name, node.Sel.Name)
				}
			}
		}
	}
}

func TestNoFileIsTooLong(t *testing.T) {
	for _, name := range files(t, ".go", ".js", ".css", ".sh", ".md") {
		if lines := strings.Count(read(t, name), "\n"); lines > linesMax {
			t.Errorf("%s has %d lines, and probably a second idea that wants a name", name, lines)
		}
	}
}

func TestTheJournalsIndexNamesEveryPage(t *testing.T) {
	const index = "journal/README.md"
	for _, name := range files(t, ".md") {
		if within(name, "journal") && name != index && !strings.Contains(read(t, index), "("+path.Base(name)+")") {
			t.Errorf("%s does not list %s", index, name)
		}
	}
}

// decision matches a page's title, and then the line that says what was decided, when, and whether it stands.
var decision = regexp.MustCompile(`\A# .+\n\nDecision: .+\. \d{4}-\d\d-\d\d\. (Stands|Superseded (in part )?by \[\d+\]\(\S+\.md\)).*\.\n`)

func TestEveryJournalPageOpensWithItsDecision(t *testing.T) {
	for _, name := range files(t, ".md") {
		if within(name, "journal") && path.Base(name) != "README.md" && !decision.MatchString(read(t, name)) {
			t.Errorf("%s needs one line after its title: %q, or the same ending in %q",
				name, "Decision: <one sentence>. <YYYY-MM-DD>. Stands.", "Superseded [in part] by [N](file).")
		}
	}
}

// A guide says what is true now. What a run showed at some commit belongs in docs/results.
func TestNoGuideNamesACommit(t *testing.T) {
	// Git abbreviates a hash to 7 digits or a few more. Cluster ids have 16, and incarnations follow a "#".
	hash := regexp.MustCompile(`(?:^|[^#\w])([0-9a-f]{7,12}|[0-9a-f]{40})\b`)
	for _, name := range files(t, ".md") {
		if !within(name, "docs") || within(name, "docs/results", "docs/performance.md") {
			continue
		}
		for _, match := range hash.FindAllStringSubmatch(read(t, name), -1) {
			// A plain number, or a word such as "defaced", is more likely not a hash.
			if strings.ContainsAny(match[1], "0123456789") && strings.ContainsAny(match[1], "abcdef") {
				t.Errorf("%s names commit %s; move the account of that run to docs/results", name, match[1])
			}
		}
	}
}

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)|\b(?:src|srcset|href)="([^"]+)"`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	for _, name := range files(t, ".md") {
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(read(t, name), ""), -1) {
			to, err := url.Parse(match[1] + match[2])
			if err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			}
			target := name
			if to.Path != "" {
				target = path.Join(path.Dir(name), to.Path)
			}
			switch _, err := fs.Stat(repository, target); {
			case to.IsAbs():
			case err != nil:
				t.Errorf("%s links to %s, which does not exist", name, to)
			case to.Fragment != "" && path.Ext(target) == ".md" && !slices.Contains(anchors(read(t, target)), to.Fragment):
				t.Errorf("%s links to %s, which is no heading", name, to)
			}
		}
	}
}

func anchors(document string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(document, -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

// goName matches code that can only be a Go name: Type.member, package.Name or a word in camel case. It also
// matches the Go file that the code links to, if any.
var goName = regexp.MustCompile("`([A-Za-z]\\w*\\.[A-Za-z]\\w*|[A-Za-z][a-z]+[A-Z]\\w*)(?:\\(\\))?`(?:\\]\\((\\S+?\\.go)\\))?")

func TestTheDesignDocumentsNameCodeThatExists(t *testing.T) {
	declaredIn := declarations(t)
	for _, document := range files(t, ".md") {
		if !within(document, "docs/design") {
			continue
		}
		for _, match := range goName.FindAllStringSubmatch(read(t, document), -1) {
			name, linked := match[1], match[2]
			switch {
			case slices.Contains([]string{".go", ".md"}, path.Ext(name)):
			case declaredIn[name] == nil:
				t.Errorf("%s names %s, which no Go file declares", document, name)
			case linked != "" && !slices.Contains(declaredIn[name], path.Join(path.Dir(document), linked)):
				t.Errorf("%s links %s to %s, but it is in %v", document, name, linked, declaredIn[name])
			}
		}
	}
}

// declarations returns the files, including tests, that declare each name. A name is listed both alone and
// after its owner, which is the type for a method or a field, and otherwise the package.
func declarations(t *testing.T) map[string][]string {
	declaredIn := map[string][]string{}
	for _, name := range filesAndTests(t, ".go") {
		file, _ := parse(t, name)
		declare := func(owner string, ids ...*ast.Ident) {
			for _, id := range ids {
				for _, key := range []string{id.Name, owner + "." + id.Name} {
					declaredIn[key] = append(declaredIn[key], name)
				}
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.FuncDecl:
				owner := file.Name.Name
				if node.Recv != nil {
					owner, _, _ = strings.Cut(strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*"), "[")
				}
				declare(owner, node.Name)
			case *ast.ValueSpec:
				declare(file.Name.Name, node.Names...)
			case *ast.TypeSpec:
				declare(file.Name.Name, node.Name)
				for inner := range ast.Preorder(node.Type) {
					if field, ok := inner.(*ast.Field); ok {
						declare(node.Name.Name, field.Names...)
					}
				}
			}
		}
	}
	return declaredIn
}
