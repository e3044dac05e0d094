package certs_test

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
)

func TestAFileInTheWrongFormIsRefusedByItsForm(t *testing.T) {
	ca := certstest.NewCA(t)
	own := ca.Issue("node")
	leaf, key, root := cat(own.CertFile), cat(own.KeyFile), cat(ca.CertFile)
	der, _ := pem.Decode(leaf)
	inBase64 := func(b []byte) []byte { return append(base64.StdEncoding.AppendEncode(nil, b), '\n') }
	for _, c := range []struct {
		cert, key, cas []byte
		says           string
	}{
		{slices.Concat(root, leaf), key, root, "cert is in the wrong order"},
		{inBase64(leaf), key, root, "cert is in base64"},
		{leaf, inBase64(key), root, "key is in base64"},
		{leaf, key, inBase64(root), "cas is in base64"},
		{der.Bytes, key, root, "cert is DER"},
		{leaf, pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte{1}}), root, "key is encrypted"},
		{leaf, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}}), root, "key is encrypted"},
		{leaf, key, []byte("\xff\xfe-\x00"), "cas is in UTF-16"},
		{leaf, cat(ca.Issue("other").KeyFile), root, "does not match"},
	} {
		dir := t.TempDir()
		write := func(name string, contents []byte) string {
			return must(filepath.Join(dir, name), os.WriteFile(filepath.Join(dir, name), contents, 0o600))
		}
		o := certs.Options{CertFile: write("cert", c.cert), KeyFile: write("key", c.key), TrustedCAFile: write("cas", c.cas)}
		if _, err := certs.ServerConfig(o, quiet); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("got %v, want %q", err, c.says)
		}
	}
}

func TestOnlyTheNamedCipherSuitesAreAccepted(t *testing.T) {
	ca := certstest.NewCA(t)
	own := ca.Issue("node")
	o := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile, CipherSuites: "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305, TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"}
	server := must(certs.ServerConfig(o, quiet))
	for suite, accepted := range map[uint16]bool{tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256: true, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256: false} {
		client := ca.Client(ca.Issue("client"))
		client.MaxVersion, client.CipherSuites = tls.VersionTLS12, []uint16{suite}
		if _, err := handshake(server, client); (err == nil) != accepted {
			t.Errorf("%s: %v", tls.CipherSuiteName(suite), err)
		}
	}
	for names, says := range map[string]string{
		"ECDHE-RSA-AES128-GCM-SHA256": "unknown", "TLS_RSA_WITH_RC4_128_SHA": "weaknesses",
		"TLS_AES_128_GCM_SHA256": "none that gRPC can use", "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA": "none that gRPC can use",
	} {
		o.CipherSuites = names
		if _, err := certs.ServerConfig(o, quiet); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want %q", names, err, says)
		}
	}
}
