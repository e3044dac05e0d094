package certs

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// cipherSuites returns those that o names, or nil for Go's default.
func (o Options) cipherSuites() (ids []uint16, _ error) {
	var servesHTTP2 bool
	for _, name := range strings.Fields(strings.ReplaceAll(o.CipherSuites, ",", " ")) {
		// Go's earlier names for the suites with ChaCha20 lack their hash.
		named := func(s *tls.CipherSuite) bool {
			return s.Name == name || s.Name == name+"_SHA256" && strings.HasSuffix(name, "POLY1305")
		}
		i := slices.IndexFunc(tls.CipherSuites(), named)
		switch {
		case slices.ContainsFunc(tls.InsecureCipherSuites(), named):
			return nil, fmt.Errorf("--cipher-suites: %s has known weaknesses: leave it out", name)
		case i < 0:
			return nil, fmt.Errorf("--cipher-suites: %q is unknown: use IANA's names, such as TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", name)
		}
		suite := tls.CipherSuites()[i]
		ids = append(ids, suite.ID)
		servesHTTP2 = servesHTTP2 || slices.Contains(suite.SupportedVersions, tls.VersionTLS12) && !strings.Contains(name, "_CBC_")
	}
	switch {
	case ids == nil:
	case o.MinVersion == "TLS1.3":
		return nil, errors.New("--cipher-suites is only for TLS 1.2, which --tls-min-version turns off: leave one of them out")
	case !servesHTTP2:
		return nil, errors.New("--cipher-suites has none that gRPC can use with TLS 1.2: add one with ECDHE and GCM, or give --tls-min-version TLS1.3 instead")
	}
	return ids, nil
}
