package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
)

var quiet = slog.New(slog.DiscardHandler)

func TestARunningPeerTakesUpANewCertificateKeyAndCA(t *testing.T) {
	t.Parallel()
	filesFrom := func(ca *certstest.CA) Files {
		c := ca.Issue("peer")
		return Files{ca.CertFile, c.CertFile, c.KeyFile}
	}
	with := func(f Files) func(*Config) {
		return func(c *Config) { c.Credentials = must(NewCredentials(f, quiet)) }
	}
	var d directory
	next := certstest.NewCA(t)
	files, renewed := filesFrom(certstest.NewCA(t)), filesFrom(next)
	a, b := d.start(t, "a", with(files)), d.start(t, "b", with(filesFrom(next)))
	if dialOnce(t, a, b) == nil || dialOnce(t, b, a) == nil {
		t.Fatal("a peer from another CA was trusted")
	}
	for path, from := range map[string]string{files.CA: renewed.CA, files.Cert: renewed.Cert, files.Key: renewed.Key} {
		must(0, os.WriteFile(path, must(os.ReadFile(from)), 0o600))
	}
	if err := dialOnce(t, a, b); err != nil {
		t.Fatal(err)
	}
	c := d.start(t, "c", with(filesFrom(next)))
	connect(c, a)
	exchange(a, c)
}

func TestAnOperatorsCertificateIsNoUseWithoutItsKey(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	issued := ca.Issue("peer")
	_, key, _ := ed25519.GenerateKey(nil)
	for signer, welcome := range map[*tls.Certificate]bool{&issued.Certificate: true, {PrivateKey: key}: false} {
		if err := verifyChain([]*x509.Certificate{must(certify(key, nil, signer)).Leaf, issued.Leaf}, ca.Client().RootCAs); (err == nil) != welcome {
			t.Errorf("with the key: %v; got %v", welcome, err)
		}
	}
}
