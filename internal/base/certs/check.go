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
	if certFile != "" {
		pair, err := FollowPair(prefix+"cert-file and "+prefix+"key-file", certFile, keyFile, nil)
		if err != nil {
			return err
		}
		if end := pair.last.Leaf.NotAfter; time.Now().After(end) {
			return fmt.Errorf("%scert-file expired at %s", prefix, end.Format(time.RFC3339))
		}
	}
	if caFile == "" {
		return nil
	}
	cas, err := FollowCAs(prefix+"trusted-ca-file", caFile, nil)
	if err == nil && !slices.ContainsFunc(cas.last.all, func(ca *x509.Certificate) bool { return time.Now().Before(ca.NotAfter) }) {
		return fmt.Errorf("every CA in %strusted-ca-file has expired", prefix)
	}
	return err
}
