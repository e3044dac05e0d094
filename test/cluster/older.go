package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// ErrNoOlderBuild says that the commit which is wanted cannot be found.
var ErrNoOlderBuild = errors.New("there is no such older build")

// formatVersions are the arguments with which git finds a change to a format's version:
// to a constant named version, or ending in Format or Version, or to a heading in docs/reference/formats.
var formatVersions = []string{
	"-M", "-G", `^(const |[[:space:]])(version|[a-zA-Z]*(Format|Version)) += [0-9]+|^#.*, version [0-9]+`,
	"--", "internal/*.go", "bucket/*.go", ":!*_test.go", "docs/reference/formats",
}

// BuildOldestCompatible compiles the last commit that changed a format's version, once per
// process, and returns the binary's path. Every commit since must work beside that one.
func BuildOldestCompatible() (string, error) { return buildOldestOnce() }

var buildOldestOnce = sync.OnceValues(func() (string, error) {
	root, err := SourceDir()
	if err != nil {
		return "", err
	}
	commit, err := lastFormatChange(root)
	if err != nil {
		return "", err
	}
	return BuildCommit(commit)
})

// BuildCommit compiles the cairn command as it was at a commit, unless that has been done, and returns the binary's path.
func BuildCommit(commit string) (string, error) {
	root, err := SourceDir()
	if err != nil {
		return "", err
	}
	if exec.Command("git", "-C", root, "cat-file", "-e", commit).Run() != nil {
		return "", fmt.Errorf("%w: git's history lacks %s", ErrNoOlderBuild, commit)
	}
	binary := filepath.Join(root, "bin", "cairn-"+commit)
	lock, err := lockBinary(binary)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if _, err := os.Stat(binary); err == nil {
		return binary, nil
	}
	source, err := os.MkdirTemp("", "cairn-"+commit)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	const script = `git -C "$1" archive "$2" | tar -x && go build -buildvcs=false -o "$3.new" ./cmd/cairn && mv "$3.new" "$3"`
	build := exec.Command("sh", "-c", script, "sh", root, commit, binary)
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cairn at %s: %w\n%s", commit, err, output)
	}
	return binary, nil
}

func lastFormatChange(root string) (commit string, err error) {
	git := func(args ...string) (string, error) {
		output, err := exec.Command("git", slices.Concat([]string{"-C", root}, args, formatVersions)...).Output()
		return strings.TrimSpace(string(output)), err
	}
	commit, err = git("log", "-1", "--format=%h")
	if err != nil || commit == "" {
		return "", fmt.Errorf("%w: the source has no git history", ErrNoOlderBuild)
	}
	uncommitted, err := git("diff", "--name-only", "HEAD")
	if uncommitted != "" {
		return "", fmt.Errorf("%w: a version has changed since the last commit, in %s", ErrNoOlderBuild, uncommitted)
	}
	if exec.Command("git", "-C", root, "diff", "--quiet", commit, "--", "cmd", "bucket", "internal", "go.mod", ":!*_test.go").Run() == nil {
		return "", fmt.Errorf("%w: the product has not changed since %s, or the clone is shallow", ErrNoOlderBuild, commit)
	}
	return commit, err
}
