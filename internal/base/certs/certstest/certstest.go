// Package certstest is a certificate authority for tests.
package certstest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A Cert is a certificate and its key, in memory and in files.
type Cert struct {
	tls.Certificate
	CertFile, KeyFile string
}

// A CA issues certificates that serve both clients and servers.
type CA struct {
	Cert
	t testing.TB
}

// NewCA returns a CA whose files last as long as the test.
func NewCA(t testing.TB) *CA { return (&CA{t: t}).Intermediate("test CA") }

// Intermediate returns a CA that ca has signed for. What it issues does not include its own certificate.
func (ca *CA) Intermediate(name string) *CA {
	return &CA{t: ca.t, Cert: ca.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	})}
}

// Issue returns a certificate with this common name, good for localhost.
func (ca *CA) Issue(name string) Cert {
	return ca.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	})
}

// IssueExpired returns a certificate whose time is over.
func (ca *CA) IssueExpired() Cert { return ca.IssueUntil(time.Now().Add(-time.Minute)) }

// IssueUntil returns a certificate that expires then, and names nobody.
func (ca *CA) IssueUntil(end time.Time) Cert { return ca.sign(&x509.Certificate{NotAfter: end}) }

// Client returns the TLS of a client that trusts ca, and shows certs.
func (ca *CA) Client(certs ...Cert) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
	config.RootCAs.AddCert(ca.Leaf)
	for _, c := range certs {
		config.Certificates = append(config.Certificates, c.Certificate)
	}
	return config
}

// Revoke returns the path of a list of revoked certificates.
func (ca *CA) Revoke(certs ...Cert) string {
	list := &x509.RevocationList{Number: big.NewInt(1), NextUpdate: ca.Leaf.NotAfter}
	for _, c := range certs {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: c.Leaf.SerialNumber, RevocationTime: time.Now()})
	}
	der, err := x509.CreateRevocationList(rand.Reader, list, ca.Leaf, ca.PrivateKey.(*ecdsa.PrivateKey))
	ca.must(err)
	return ca.write("X509 CRL", der)
}

func (ca *CA) sign(template *x509.Certificate) (c Cert) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	ca.must(err)
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(24 * time.Hour)
	}
	parent, signer := ca.Leaf, ca.PrivateKey
	if parent == nil {
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	ca.must(err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	ca.must(err)
	c.CertFile, c.KeyFile = ca.write("CERTIFICATE", der), ca.write("PRIVATE KEY", keyDER)
	c.Certificate, err = tls.LoadX509KeyPair(c.CertFile, c.KeyFile)
	ca.must(err)
	return c
}

func (ca *CA) write(kind string, der []byte) string {
	path := filepath.Join(ca.t.TempDir(), "file.pem")
	ca.must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	return path
}

func (ca *CA) must(err error) {
	if err != nil {
		ca.t.Fatal(err)
	}
}
