package certs_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cat(paths ...string) (all []byte) {
	for _, path := range paths {
		all = append(all, must(os.ReadFile(path))...)
	}
	return all
}

func der(path string) []byte {
	block, _ := pem.Decode(cat(path))
	return block.Bytes
}

// A port is a client port whose list a test replaces.
type port struct {
	t      *testing.T
	ca     *certstest.CA
	files  certs.Options
	config *tls.Config
}

func newPort(t *testing.T, ca *certstest.CA, alsoTrusted ...string) *port {
	own, bundle := ca.Issue("server"), filepath.Join(t.TempDir(), "bundle")
	must(0, os.WriteFile(bundle, cat(append(alsoTrusted, ca.CertFile)...), 0o600))
	files := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: bundle, ClientCRLFile: ca.Revoke()}
	return &port{t, ca, files, must(certs.ServerConfig(files, quiet))}
}

func (p *port) list(contents []byte) { must(0, os.WriteFile(p.files.ClientCRLFile, contents, 0o600)) }

// expect checks that a client's refusal has a text, or that there is none if that is empty.
func (p *port) expect(when string, shown certstest.Cert, refusal string) {
	p.t.Helper()
	client := p.ca.Client()
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown.Certificate, nil }
	if _, err := handshake(p.config, client); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		p.t.Errorf("%s: %s got %v, want %q", when, shown.Leaf.Subject, err, refusal)
	}
}

// version1 returns a list with no version and no extensions, as OpenSSL can make.
func version1(ca *certstest.CA, revoked certstest.Cert) []byte {
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	now := time.Now().UTC()
	body := must(asn1.Marshal([]any{algorithm, asn1.RawValue{FullBytes: ca.Leaf.RawSubject}, now, []any{[]any{revoked.Leaf.SerialNumber, now}}}))
	signature := must(crypto.SignMessage(ca.PrivateKey.(crypto.Signer), rand.Reader, body, crypto.SHA256))
	return must(asn1.Marshal([]any{asn1.RawValue{FullBytes: body}, algorithm, asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}}))
}

func withBadSignature(der []byte) []byte {
	der[len(der)-1]++
	return der
}

func TestAListIsReadInEachOfItsForms(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	p, alice, bob := newPort(t, ca), ca.Issue("alice"), ca.Issue("bob")
	empty, full := ca.Revoke(), ca.Revoke(alice)
	for form, contents := range map[string][]byte{
		"PEM":          cat(full),
		"DER":          der(full),
		"two in PEM":   cat(empty, full),
		"two in DER":   slices.Concat(der(empty), der(full)),
		"version 1":    version1(ca, alice),
		"BOM and CRLF": append([]byte("\ufeff"), bytes.ReplaceAll(cat(full, empty), []byte("\n"), []byte("\r\n"))...),
		"commented":    slices.Concat([]byte("# ours\n"), cat(full), []byte("\n# the end")),
		"after text":   append([]byte("Certificate Revocation List (CRL):\n"), cat(full)...),
	} {
		p.list(cat(empty))
		p.expect("before "+form, alice, "")
		p.list(contents)
		p.expect(form, alice, "has revoked")
		p.expect(form, bob, "")
	}
}

func TestAListThatCannotBeUsedLetsNobodyIn(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	p, alice := newPort(t, ca), ca.Issue("alice")
	both := cat(ca.Revoke(), ca.Revoke(alice))
	for fault, contents := range map[string][]byte{
		"empty":                nil,
		"text":                 []byte("404 not found"),
		"a certificate":        cat(ca.CertFile),
		"the second cut short": both[:len(both)-40],
		"DER after PEM":        slices.Concat(cat(ca.Revoke()), der(ca.Revoke(alice))),
		"UTF-16 after PEM":     slices.Concat(cat(ca.Revoke()), bytes.Join(bytes.Split(cat(ca.Revoke(alice)), nil), []byte{0})),
		"base64 before PEM":    slices.Concat(base64.StdEncoding.AppendEncode(nil, der(ca.Revoke(alice))), []byte("\n"), cat(ca.Revoke())),
		"a failed download":    slices.Concat([]byte("<html>404 not found</html>\n"), cat(ca.Revoke())),
		"a bad signature":      withBadSignature(der(ca.Revoke())),
		"from a namesake":      cat(certstest.NewCA(t).Revoke()),
	} {
		p.list(contents)
		p.expect(fault, alice, "--client-crl-file")
		if _, err := certs.ServerConfig(p.files, quiet); err == nil {
			t.Errorf("%s: accepted at the start", fault)
		}
		p.list(cat(ca.Revoke()))
		p.expect("after "+fault, alice, "")
	}
	must(0, os.Remove(p.files.ClientCRLFile))
	p.expect("no file", alice, "--client-crl-file")
}

func TestAHalfReplacedKeyHoldsUpNoRevocation(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	p, alice := newPort(t, ca), ca.Issue("alice")
	replace(t, p.files.KeyFile, ca.Issue("next").KeyFile)
	p.list(cat(ca.Revoke(alice)))
	p.expect("meanwhile", alice, "has revoked")
}

func TestAListSpeaksOnlyForItsIssuer(t *testing.T) {
	t.Parallel()
	ca, namesake := certstest.NewCA(t), certstest.NewCA(t)
	p, alice, carol := newPort(t, ca, namesake.CertFile), ca.Issue("alice"), namesake.Issue("carol")
	p.list(slices.Concat(der(namesake.Revoke(alice, carol)), version1(namesake, alice), der(ca.Intermediate("other").Revoke(alice))))
	p.expect("when others revoke her serial number", alice, "")
	p.expect("when her own CA does", carol, "has revoked")
}

func TestRevocationCoversTheWholeChain(t *testing.T) {
	t.Parallel()
	root := certstest.NewCA(t)
	middle := root.Intermediate("middle")
	alice := middle.Issue("alice")
	withChain := alice
	withChain.Certificate.Certificate = [][]byte{alice.Leaf.Raw, middle.Leaf.Raw}
	for p, shown := range map[*port]certstest.Cert{newPort(t, root): withChain, newPort(t, root, middle.CertFile): alice} {
		p.expect("at first", shown, "")
		p.list(cat(middle.Revoke(alice)))
		p.expect("by the intermediate's list", shown, "has revoked")
		p.list(withBadSignature(der(middle.Revoke())))
		p.expect("when that is damaged", shown, "signature")
		p.list(cat(root.Revoke(middle.Cert)))
		p.expect("when the intermediate is revoked", shown, "has revoked")
		p.expect("beside that", root.Issue("bob"), "")
	}
	p := newPort(t, middle)
	p.list(cat(root.Revoke(middle.Cert)))
	p.expect("when only the revoked intermediate is trusted", alice, "has revoked")
}

func TestNoSessionIsResumedPastARevocation(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		p, alice := newPort(t, ca), ca.Issue("alice")
		client := ca.Client(alice)
		client.MaxVersion, client.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
		must(handshake(p.config, client))
		if _, kept := client.ClientSessionCache.Get(client.ServerName); kept {
			t.Errorf("%s: the client was given a session to resume", tls.VersionName(version))
		}
	}
}
