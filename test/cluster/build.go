package cluster

import (
	"fmt"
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
	dependOnSources(root)

	bin := filepath.Join(root, "bin")
	if err := os.MkdirAll(bin, 0o755); err != nil {
		return "", err
	}
	// Test packages run at once: one links the binary, the rest find it current.
	lock, err := os.Open(bin)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", bin, err)
	}

	binary, race := filepath.Join(bin, "cairn"), "-race=false"
	info, ok := debug.ReadBuildInfo()
	if os.Getenv("CAIRN_TEST_RACE") != "" || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		binary, race = binary+"-race", "-race"
	}
	build := exec.Command("go", "build", race, "-o", binary, "./cmd/cairn")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cairn: %w\n%s", err, output)
	}
	return binary, nil
})

// dependOnSources lists the product's directories. The go command notes what a
// test looks at, and would otherwise reuse its result after the product changed.
func dependOnSources(root string) {
	for _, dir := range []string{"cmd", "bucket", "internal"} {
		_ = filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil })
	}
}
