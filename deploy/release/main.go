// Command release builds all that is published of one version of Cairn:
//
//	go -C deploy/release run . v0.3.0
//
// It needs nothing but Go and git. The same commit and version give the same bytes.
package main

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/semver"
	"golang.org/x/sync/errgroup"
)

const (
	// root is the repository, as seen from this module.
	root        = "../.."
	homepage    = "https://github.com/cairn-kv/cairn"
	description = "A replicated key-value store with etcd's API, at home in an object-storage bucket"
	licence     = "Apache-2.0"
	checksums   = "SHA256SUMS"
)

var systems, architectures = []string{"linux", "darwin"}, []string{"amd64", "arm64"}

// A release is one version that is being built.
type release struct {
	tag, version string    // with and without the v
	date         time.Time // of the commit, which every file is given
	out, scratch string
}

func main() {
	out := flag.String("out", filepath.Join(root, "dist"), "directory for the files, which must not exist")
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: release [-out DIRECTORY] VERSION")
		os.Exit(2)
	}
	if err := build(flag.Arg(0), *out); err != nil {
		fmt.Fprintln(os.Stderr, "release:", err)
		os.Exit(1)
	}
}

// build makes out appear only once it is whole.
func build(tag, out string) error {
	if semver.Canonical(tag) != tag || tag == "" {
		return fmt.Errorf("%q is not a version such as v0.3.0 or v0.3.0-rc.1", tag)
	}
	if _, err := os.Stat(out); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s is in the way: remove it, or give another -out", out), err)
	}
	date, err := commitDate()
	if err != nil {
		return err
	}
	out, err = filepath.Abs(out)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(out), ".release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	r := release{tag: tag, version: tag[1:], date: date, out: filepath.Join(scratch, "out"), scratch: scratch}
	if err := os.Mkdir(r.out, 0o755); err != nil {
		return err
	}
	var targets errgroup.Group
	for _, system := range systems {
		for _, architecture := range architectures {
			targets.Go(func() error { return r.buildFor(system, architecture) })
		}
	}
	if err := targets.Wait(); err != nil {
		return err
	}
	for _, step := range []func() error{r.writeImage, r.writeChart, r.writeChecksums} {
		if err := step(); err != nil {
			return err
		}
	}
	return os.Rename(r.out, out)
}

func commitDate() (time.Time, error) {
	printed, err := exec.Command("git", "log", "-1", "--format=%ct").Output()
	if err != nil {
		return time.Time{}, fmt.Errorf("ask git for the commit's date: %w", err)
	}
	seconds, err := strconv.ParseInt(strings.TrimSpace(string(printed)), 10, 64)
	return time.Unix(seconds, 0).UTC(), err
}

func (r release) binary(system, architecture string) string {
	return filepath.Join(r.scratch, "cairn-"+system+"-"+architecture)
}

func (r release) buildFor(system, architecture string) error {
	compile := exec.Command("go", "build", "-trimpath", "-o", r.binary(system, architecture),
		"-ldflags", "-s -w -X github.com/cairn-kv/cairn/internal/base/version.release="+r.tag, "./cmd/cairn")
	compile.Dir, compile.Env = root, append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+architecture)
	if output, err := compile.CombinedOutput(); err != nil {
		return fmt.Errorf("build for %s/%s: %w\n%s", system, architecture, err, output)
	}
	if err := r.writeArchive(system, architecture); err != nil || system != "linux" {
		return err
	}
	return errors.Join(r.writePackage("deb", architecture), r.writePackage("rpm", architecture))
}

// writeChecksums writes what `sha256sum --check` reads.
func (r release) writeChecksums() error {
	files, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums []byte
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(r.out, file.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(content), file.Name())
	}
	return os.WriteFile(filepath.Join(r.out, checksums), sums, 0o644)
}
