package certs

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// Check returns why a client port with these files could not start now, or would fail every new connection.
func (o Options) Check() error {
	if _, err := ServerConfig(o, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	return CheckFiles("--", o.CertFile, o.KeyFile, o.TrustedCAFile)
}

// CheckFiles returns an error if a certificate with its key, or a file of CAs, cannot be read or has expired.
// Empty paths are skipped. The error names the flag, which begins with prefix.
func CheckFiles(prefix, certFile, keyFile, caFile string) error {
	return flagNames{prefix + "cert-file", prefix + "key-file", prefix + "trusted-ca-file"}.check(certFile, keyFile, caFile)
}

// CheckClientFiles is CheckFiles for the flags of a client.
func CheckClientFiles(certFile, keyFile, caFile string) error {
	return flagNames{"--cert", "--key", "--cacert"}.check(certFile, keyFile, caFile)
}

type flagNames struct{ cert, key, ca string }

func (flags flagNames) check(certFile, keyFile, caFile string) error {
	if certFile != "" {
		pair, err := FollowPair(flags.cert+" and "+flags.key, certFile, keyFile, nil)
		if err != nil {
			return err
		}
		if end := pair.last.Load().Leaf.NotAfter; time.Now().After(end) {
			return fmt.Errorf("%s expired at %s", flags.cert, end.Format(time.RFC3339))
		}
	}
	if caFile == "" {
		return nil
	}
	cas, err := FollowCAs(flags.ca, caFile, nil)
	if err == nil && !slices.ContainsFunc(cas.last.Load().all, func(ca *x509.Certificate) bool { return time.Now().Before(ca.NotAfter) }) {
		return fmt.Errorf("every CA in %s has expired", flags.ca)
	}
	return err
}
