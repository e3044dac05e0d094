// Package house holds the house rules as tests, so that reviews can be about
// design. The table of packages in docs/design/architecture.md is their source.
package house

import (
	"go/ast"
	"go/parser"
	"go/token"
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

// notSource names the directories to which no rule applies.
var notSource = []string{".git", ".cairn", "bin", "node_modules"}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns those with one of the extensions, apart from tests.
func files(t *testing.T, extensions ...string) (names []string) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notSource, entry.Name()):
			return fs.SkipDir
		case slices.Contains(extensions, path.Ext(name)) && !strings.HasSuffix(name, "_test.go"):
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
		if within(dir, "test", "bench", "examples", "deploy") {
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
	const index, bugs = "journal/contents.md", "journal/bugs/README.md"
	listed := read(t, index) + strings.ReplaceAll(read(t, bugs), "](bug-", "](bugs/bug-")
	for _, name := range files(t, ".md") {
		if page, inJournal := strings.CutPrefix(name, "journal/"); inJournal && name != index && !strings.Contains(listed, page+")") {
			t.Errorf("neither %s nor %s lists %s", index, bugs, name)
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

var (
	markedTest = regexp.MustCompile(`func (Test\w+)\(t \*testing\.T\) \{\n\tknown\.(Slow)?Bug\(`)
	namedTest  = regexp.MustCompile("`(Test\\w+)`")
)

func TestTheKnownIssuesAreTheTestsThatAreMarkedAsExpectedToFail(t *testing.T) {
	const page = "test/known/README.md"
	named := map[string]bool{}
	for _, match := range namedTest.FindAllStringSubmatch(read(t, page), -1) {
		named[match[1]] = true
	}
	for _, pattern := range []string{"*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go", "*/*/*/*/*_test.go"} {
		names, _ := fs.Glob(repository, pattern)
		for _, name := range names {
			for _, match := range markedTest.FindAllStringSubmatch(read(t, name), -1) {
				if !named[match[1]] {
					t.Errorf("%s does not name %s, of %s", page, match[1], name)
				}
				delete(named, match[1])
			}
		}
	}
	for name := range named {
		t.Errorf("%s names %s, which is not marked", page, name)
	}
}

var issueNumber = regexp.MustCompile(`(?m)^(?:\*\*|\| )(\d+)[. ]`)

func TestEveryKnownIssueHasARowAmongTheTests(t *testing.T) {
	numbers := func(page string) (all []string) {
		for _, match := range issueNumber.FindAllStringSubmatch(read(t, page), -1) {
			all = append(all, match[1])
		}
		return all
	}
	issues, rows := numbers("docs/known-issues.md"), slices.Compact(numbers("test/known/README.md"))
	if len(issues) == 0 || !slices.Equal(issues, rows) {
		t.Errorf("docs/known-issues.md has the issues %v, and test/known/README.md has rows for %v", issues, rows)
	}
}
