package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Its open connections go on, so it would seem well until some node was restarted.
func TestANodeIsNotReadyWhileItsCertificatesWouldFailNewConnections(t *testing.T) {
	t.Parallel()
	c, ca, dir := clustertest.Start(t, cluster.Config{Replicas: 1}), certstest.NewCA(t), t.TempDir()
	good, expired := ca.Issue("node"), ca.IssueExpired()
	sound := map[string]string{
		"--cert-file": good.CertFile, "--key-file": good.KeyFile, "--trusted-ca-file": ca.CertFile, "--client-crl-file": ca.Revoke(),
		"--peer-cert-file": good.CertFile, "--peer-key-file": good.KeyFile, "--peer-trusted-ca-file": ca.CertFile,
	}
	install := func(files map[string]string) (flags []string) {
		for flag, from := range files {
			contents, err := os.ReadFile(from)
			must(t, err)
			must(t, os.WriteFile(filepath.Join(dir, flag), contents, 0o600))
			flags = append(flags, flag, filepath.Join(dir, flag))
		}
		return flags
	}
	n, err := c.AddNode(install(sound)...)
	must(t, err)
	readiness := func(ctx context.Context) string {
		_, err := n.Get(ctx, "/readyz")
		return fmt.Sprint(err)
	}
	awaitWords(t, readiness, "<nil>")
	for cause, files := range map[string]map[string]string{
		"--cert-file expired":                {"--cert-file": expired.CertFile, "--key-file": expired.KeyFile},
		"--peer-cert-file expired":           {"--peer-cert-file": expired.CertFile, "--peer-key-file": expired.KeyFile},
		"--peer-trusted-ca-file has expired": {"--peer-trusted-ca-file": expired.CertFile},
		"--client-crl-file: list 1":          {"--client-crl-file": os.DevNull},
	} {
		install(files)
		awaitWords(t, readiness, cause)
		awaitWords(t, func(context.Context) string { return n.Log() }, "kind=certificates")
		install(sound)
		awaitWords(t, readiness, "<nil>")
	}
}
