package main

import (
	"crypto/tls"
	"os"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestCommandsReadCertificatesAsWindowsSavesThem(t *testing.T) {
	ca, node := certstest.NewCA(t), apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{TLS: &tls.Config{
		Certificates: []tls.Certificate{ca.Issue("node").Certificate}, NextProtos: []string{"h2"},
		ClientCAs: ca.Client().RootCAs, ClientAuth: tls.RequireAndVerifyClientCert,
	}})
	alice := ca.Issue("alice")
	for _, path := range []string{ca.CertFile, alice.CertFile, alice.KeyFile} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	cmd := rootCommand()
	cmd.SetOut(&out)
	cmd.SetArgs([]string{"resolve", "--endpoints", address, "--cacert", ca.CertFile, "--cert", alice.CertFile, "--key", alice.KeyFile,
		requestid.FormatID(requestid.ID{Since: 1})})
	if err := cmd.ExecuteContext(t.Context()); err != nil || out.String() != "never\n" {
		t.Errorf("printed %q, %v", out.String(), err)
	}
}

func TestAPasswordIsTakenAsEtcdctlTakesItOrAskedFor(t *testing.T) {
	for _, c := range []struct{ flag, user, password, want string }{
		{"", "root:a:b", "", "root a:b"},
		{"", "root", "a:b", "root a:b"},
		{"bob", "root", "his", "bob his"},
		{"bob:his", "root", "secret", "bob his"},
		{"", "", "secret", " "},
		{"root", "", "", `the user "root" has no password: give NAME:PASSWORD, or set ETCDCTL_PASSWORD`},
	} {
		t.Setenv("ETCDCTL_USER", c.user)
		t.Setenv("ETCDCTL_PASSWORD", c.password)
		config, err := (&clientFlags{user: c.flag}).config(t.Context())
		if err != nil && err.Error() != c.want || err == nil && config.Username+" "+config.Password != c.want {
			t.Errorf("%+v: %+v, %v", c, config, err)
		}
	}
}

func TestCommandsNameTheFlagOfACertificateThatCannotBeUsed(t *testing.T) {
	for want, flags := range map[string]clientFlags{
		"--cacert: no certificate in":  {caFile: os.DevNull},
		"--cert and --key: ":           {certFile: os.DevNull, keyFile: os.DevNull},
		"--cert and --key go together": {keyFile: os.DevNull},
	} {
		if _, err := flags.config(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, not %q", flags, err, want)
		}
	}
}
