package house

import (
	"cmp"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// A name that ends in a star stands for every test that begins so.
	citedTest = regexp.MustCompile("`(Test[A-Z]\\w*)(\\*?)`")
)

// declaredTests returns the tests of every module in the repository.
func declaredTests(t *testing.T) (names []string) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notSource, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			for _, match := range declaredTest.FindAllStringSubmatch(read(t, name), -1) {
				names = append(names, match[1])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestEveryTestThatTheManualNamesExists(t *testing.T) {
	declared := declaredTests(t)
	for _, page := range files(t, ".md") {
		if within(page, "journal") {
			continue
		}
		for _, match := range citedTest.FindAllStringSubmatch(read(t, page), -1) {
			cited, isPrefix := match[1], match[2] != ""
			if !slices.ContainsFunc(declared, func(name string) bool { return name == cited || isPrefix && strings.HasPrefix(name, cited) }) {
				t.Errorf("%s names %s, which is no test", page, cited)
			}
		}
	}
}

var (
	declaredFunc = regexp.MustCompile(`(?m)^(?:func (?:\((?:\w+ )?\*?(\w+)[^)]*\) )?|type )(\w+)`)
	citedFunc    = regexp.MustCompile("`(\\w+\\.\\w+)`")
)

// The design names a method as Type.Method, and a function or a type as package.Name.
func TestEveryFunctionThatTheDesignNamesExists(t *testing.T) {
	declared := map[string]bool{}
	for _, name := range files(t, ".go") {
		for _, match := range declaredFunc.FindAllStringSubmatch(read(t, name), -1) {
			declared[cmp.Or(match[1], path.Base(path.Dir(name)))+"."+match[2]] = true
		}
	}
	for _, page := range []string{architecture, "docs/design/protocol.md", "docs/design/storage.md", "docs/design/testing.md"} {
		for _, match := range citedFunc.FindAllStringSubmatch(read(t, page), -1) {
			if !declared[match[1]] {
				t.Errorf("%s names %s, which the code lacks", page, match[1])
			}
		}
	}
}
