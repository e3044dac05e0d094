package main

import (
	"archive/tar"
	"debug/macho"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func run(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%v: %s", command, output)
	return string(output)
}

// requireMainJob has a compare-and-set at one node reach a watcher at another.
func requireMainJob(t *testing.T, writer, watcher *clientv3.Client) {
	ctx := clustertest.Context(t)
	first, err := writer.Put(ctx, "task", "pending")
	require.NoError(t, err)
	events := watcher.Watch(ctx, "task", clientv3.WithRev(first.Header.Revision+1))
	swap, err := writer.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("task"), "=", first.Header.Revision)).Then(clientv3.OpPut("task", "running")).Commit()
	require.NoError(t, err)
	require.True(t, swap.Succeeded)
	got := (<-events).Events
	require.Len(t, got, 1)
	require.Equal(t, fmt.Sprint("running", swap.Header.Revision), fmt.Sprint(string(got[0].Kv.Value), got[0].Kv.ModRevision))
}

func requireWorks(t *testing.T, binary string) {
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Binary: binary, EmulatorFlags: []string{"--latency=0"}})
	requireMainJob(t, clustertest.Client(t, c.Endpoints()[0]), clustertest.Client(t, c.Endpoints()[1]))
}

func TestEachFileOfAReleaseInstallsAndWorks(t *testing.T) {
	out := filepath.Join(t.TempDir(), "dist")
	require.NoError(t, build("v1.2.3", out))
	require.Equal(t, 10, strings.Count(run(t, out, "sha256sum", "--check", checksums), ": OK"))
	require.ErrorContains(t, build("v1.2.3", out), "is in the way")
	require.ErrorContains(t, build("1.2", out), "is not a version")

	rpmArchitecture := map[string]string{"amd64": "x86_64", "arm64": "aarch64"}[runtime.GOARCH]
	archive := "cairn_1.2.3_linux_" + runtime.GOARCH
	for name, c := range map[string]struct{ binary, install string }{
		"archive": {archive + "/cairn", "tar -xf $0/" + archive + ".tar.gz"},
		"deb":     {"usr/bin/cairn", "dpkg-deb --extract $0/cairn_1.2.3_" + runtime.GOARCH + ".deb . && test -s usr/lib/systemd/system/cairn.service"},
		"rpm":     {"usr/bin/cairn", "rpm --dbpath $PWD/db --install --nodeps --noscripts --badreloc --relocate /=$PWD $0/cairn-1.2.3-1." + rpmArchitecture + ".rpm && test -s etc/cairn/cairn.env"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			run(t, dir, "sh", "-c", c.install, out)
			require.Contains(t, run(t, dir, c.binary, "version"), "cairn v1.2.3 ")
			requireWorks(t, filepath.Join(dir, c.binary))
		})
	}
	t.Run("macOS", func(t *testing.T) {
		dir := t.TempDir()
		run(t, dir, "tar", "-xf", filepath.Join(out, "cairn_1.2.3_darwin_arm64.tar.gz"))
		binary, err := macho.Open(filepath.Join(dir, "cairn_1.2.3_darwin_arm64/cairn"))
		require.NoError(t, err)
		defer binary.Close()
		require.Equal(t, macho.CpuArm64, binary.Cpu)
	})
	t.Run("image and chart", func(t *testing.T) {
		t.Parallel()
		objects := render(t, filepath.Join(out, "cairn-1.2.3.tgz"), "--set=bucket=s3://b/p,tls.insecure=true,monitoring.alerts=true")
		container := find[*appsv1.StatefulSet](objects).Spec.Template.Spec.Containers[0]
		require.Equal(t, "cairn:1.2.3", container.Image)
		runAsPod(t, unpackImage(t, filepath.Join(out, "cairn_1.2.3_oci.tar")), container.Args)
	})
}

// unpackImage checks an OCI archive, and returns the command in this machine's image.
func unpackImage(t *testing.T, archive string) string {
	dir := t.TempDir()
	run(t, dir, "tar", "-xf", archive)
	outer, err := layout.ImageIndexFromPath(dir)
	require.NoError(t, err)
	require.NoError(t, validate.Index(outer))
	manifests := func(index v1.ImageIndex) []v1.Descriptor {
		manifest, err := index.IndexManifest()
		require.NoError(t, err)
		return manifest.Manifests
	}
	index, err := outer.ImageIndex(manifests(outer)[0].Digest)
	require.NoError(t, err)
	for _, d := range manifests(index) {
		if d.Platform.Architecture != runtime.GOARCH {
			continue
		}
		image, err := index.Image(d.Digest)
		require.NoError(t, err)
		config, err := image.ConfigFile()
		require.NoError(t, err)
		var command string
		var hasTemp bool
		files := tar.NewReader(mutate.Extract(image))
		for h, err := files.Next(); err != io.EOF; h, err = files.Next() {
			require.NoError(t, err)
			switch path.Join("/", h.Name) {
			case "/tmp":
				hasTemp = h.Typeflag == tar.TypeDir && h.Mode == 0o1777
			case config.Config.Entrypoint[0]:
				content, err := io.ReadAll(files)
				require.NoError(t, err)
				command = filepath.Join(dir, "cairn")
				require.NoError(t, os.WriteFile(command, content, os.FileMode(h.Mode)))
			}
		}
		require.NotEmpty(t, command, "the image lacks its entry point")
		require.True(t, hasTemp, "the image has no place for the temporary files of a restore")
		return command
	}
	t.Fatal("there is no image for this machine")
	return ""
}

// runAsPod runs three nodes with the chart's arguments, but with the test's own bucket, disks and ports.
func runAsPod(t *testing.T, binary string, args []string) {
	c := clustertest.Start(t, cluster.Config{Binary: binary, EmulatorFlags: []string{"--latency=0"}})
	for i := range 3 {
		n, err := c.NewNode()
		require.NoError(t, err)
		pod := strings.NewReplacer("$(POD_NAME)", n.Name, "$(POD_ZONE)", fmt.Sprint("zone", i), "$(MEMORY_LIMIT)", "1073741824",
			"s3://b/p", c.BucketURL(), "/var/lib/cairn", n.DataDir, "=:2379", "="+n.ClientAddress, "=:2380", "="+n.PeerAddress, "=:2381", "="+n.HTTPAddress,
			"[$(POD_IP)]:2380", strings.Replace("["+n.PeerAddress, ":", "]:", 1))
		n.Flags = nil
		for _, arg := range args[1:] {
			n.Flags = append(n.Flags, pod.Replace(arg))
		}
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.AwaitReady(clustertest.Context(t)))
	requireMainJob(t, clustertest.Client(t, c.Endpoints()[0]), clustertest.Client(t, c.Endpoints()[1]))
}

func TestGoInstallWorksFromAGitURL(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	repository := filepath.Join(dir, "cairn.git")
	run(t, dir, "git", "init", "--bare", repository)
	git := func(args ...string) string {
		return run(t, root, append([]string{"git", "--git-dir", repository, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test@localhost"}, args...)...)
	}
	git("add", "--all")
	git("commit", "--message", "the source as it stands")
	commit := strings.TrimSpace(git("rev-parse", "HEAD"))
	run(t, dir, "env", "GOBIN="+dir, "GOPRIVATE=github.com/cairn-kv", "CGO_ENABLED=0", "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0="+homepage,
		"go", "install", "-trimpath", "github.com/cairn-kv/cairn/cmd/cairn@"+commit)
	requireWorks(t, filepath.Join(dir, "cairn"))
}
