package cluster

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Build compiles the cairn command into the module's bin directory, once per
// process, and returns its path. It has the race detector if the caller has, or $CAIRN_TEST_RACE is set.
// With $CAIRN_TEST_PREBUILT set, it takes the binary that is there.
func Build() (string, error) { return buildOnce() }

// SourceDir returns the root of Cairn's module.
func SourceDir() (string, error) {
	listed, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/cairn-kv/cairn").Output()
	if err != nil {
		return "", fmt.Errorf("find Cairn's source from this directory: %w", err)
	}
	return strings.TrimSpace(string(listed)), nil
}

var buildOnce = sync.OnceValues(func() (string, error) {
	root, err := SourceDir()
	if err != nil {
		return "", err
	}
	binary, race, pgo := filepath.Join(root, "bin", "cairn"), "-race=false", "-pgo=auto"
	info, ok := debug.ReadBuildInfo()
	if os.Getenv("CAIRN_TEST_RACE") != "" || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		binary, race, pgo = binary+"-race", "-race", "-pgo=off"
	}
	if os.Getenv("CAIRN_TEST_PREBUILT") != "" {
		return binary, nil
	}
	dependOnSources(root)

	lock, err := lockBinary(binary)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	build := exec.Command("go", "build", race, pgo, "-o", binary, "./cmd/cairn")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cairn: %w\n%s", err, output)
	}
	return binary, nil
})

// lockBinary lets one of several test processes link a binary, so that the rest find it current.
func lockBinary(binary string) (io.Closer, error) {
	if err := os.MkdirAll(filepath.Dir(binary), 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Create(binary + ".lock")
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		lock.Close()
		return nil, fmt.Errorf("lock %s: %w", binary, err)
	}
	return lock, nil
}

// dependOnSources lists the product's directories. The go command notes what a
// test looks at, and would otherwise reuse its result after the product changed.
func dependOnSources(root string) {
	for _, dir := range []string{"cmd", "bucket", "internal"} {
		_ = filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil })
	}
}
