package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"
)

// formOf says what a file is, if that is a common form which is not plain PEM. Otherwise it returns "".
func formOf(file []byte) string {
	block, _ := pem.Decode(withoutBOM(file))
	decoded, _ := base64.StdEncoding.DecodeString(string(bytes.Join(bytes.Fields(file), nil))) // what comes before an error will do
	_, notCertificate := x509.ParseCertificate(file)
	_, notKey := x509.ParsePKCS8PrivateKey(file)
	switch {
	case block != nil && (block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED")):
		return "is encrypted with a passphrase: remove that with `openssl pkey`"
	case block != nil:
		return ""
	case bytes.Contains(decoded, []byte("-----BEGIN")):
		return "is in base64, as in a Kubernetes Secret: decode it with `base64 -d`"
	case notCertificate == nil || notKey == nil:
		return "is DER: convert it to PEM with `openssl x509` or `openssl pkey`"
	case bytes.HasPrefix(file, []byte{0x30, 0x82}):
		return "is binary, like a PKCS #12 bundle: convert it to PEM with `openssl pkcs12` or `openssl pkey`"
	case bytes.HasPrefix(file, []byte{0xff, 0xfe}), bytes.HasPrefix(file, []byte{0xfe, 0xff}):
		return "is in UTF-16: save it as UTF-8"
	}
	return ""
}

// explainPair returns why a chain and a key make no pair, in place of err if it can say more.
func explainPair(certFile, keyFile string, chain, key []byte, err error) error {
	if form := formOf(chain); form != "" {
		return fmt.Errorf("%s %s", certFile, form)
	}
	if form := formOf(key); form != "" {
		return fmt.Errorf("%s %s", keyFile, form)
	}
	blocks, _ := pemBlocks(chain) // the caller has checked them
	fits := func(b *pem.Block) bool {
		_, err := tls.X509KeyPair(pem.EncodeToMemory(b), withoutBOM(key))
		return err == nil
	}
	if slices.ContainsFunc(blocks, fits) {
		return fmt.Errorf("%s is in the wrong order: the certificate of %s must come first, and then its issuers", certFile, keyFile)
	}
	return err
}
