package certs_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
)

func TestAFileWithOneDamagedCertificateIsNotTakenForGood(t *testing.T) {
	ca, other := certstest.NewCA(t), certstest.NewCA(t)
	own, second := ca.Issue("node"), cat(other.CertFile)
	o := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: t.TempDir() + "/cas"}
	write := func(path string, parts ...[]byte) { must(0, os.WriteFile(path, slices.Concat(parts...), 0o600)) }
	write(o.TrustedCAFile, cat(ca.CertFile), second, []byte("#"), bytes.ReplaceAll(second, []byte("\n"), []byte("\n#")))
	server, leaf, lines := must(certs.ServerConfig(o, quiet)), cat(own.CertFile), bytes.SplitAfter(second, []byte("\n"))
	for name, damaged := range map[string][]byte{
		"cut short":         second[:len(second)/2],
		"a line is lost":    slices.Concat(slices.Delete(slices.Clone(lines), 2, 3)...),
		"its start is lost": slices.Concat(lines[1:]...),
	} {
		write(o.TrustedCAFile, cat(ca.CertFile), damaged)
		if _, err := handshake(server, ca.Client(other.Issue("alice"))); err != nil {
			t.Errorf("%s: the CA's clients are shut out: %v", name, err)
		}
		if _, err := certs.ServerConfig(o, quiet); err == nil {
			t.Errorf("%s: a node starts with such a CA", name)
		}
		chain := certs.Options{CertFile: t.TempDir() + "/chain", KeyFile: own.KeyFile}
		write(chain.CertFile, leaf, damaged)
		if _, err := certs.ServerConfig(chain, quiet); err == nil {
			t.Errorf("%s: a node starts with such a chain", name)
		}
	}
}
