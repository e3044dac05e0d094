package certs

//lint:file-ignore SA1019 x509.ParseRevocationList refuses lists of version 1, which `openssl ca -gencrl` makes unless it has a crlnumber.

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
)

var (
	authorityKeyID    = asn1.ObjectIdentifier{2, 5, 29, 35}
	certificateIssuer = asn1.ObjectIdentifier{2, 5, 29, 29}
)

// A list is the certificates that one CA has revoked. That CA may be an intermediate which
// only clients have, so the signature is checked when a chain first needs it.
type list struct {
	raw     pkix.CertificateList
	issuer  string
	keyID   []byte // of the key that it claims to be signed with, if it says
	serials map[string]bool
	signers sync.Map // by a CA's public key, whether that signed it
}

// revocations are all the lists in one file.
type revocations []*list

// pemAndComments matches a block, with what `openssl crl -text` puts before it, or a comment. Package pem skips all else in silence.
var pemAndComments = regexp.MustCompile(`(?ms)(^Certificate Revocation List[^\x00-\x08]*?)?^-----BEGIN .*?^-----END [^-]*-----|^#[^\n]*`)

// parseRevocations reads lists in PEM or DER. It fails unless it can read them all.
func parseRevocations(der []byte) (all revocations, err error) {
	blocks, err := pemBlocks(der)
	if err != nil {
		return nil, err
	}
	if len(blocks) > 0 {
		if rest := bytes.TrimSpace(pemAndComments.ReplaceAll(withoutBOM(der), nil)); len(rest) > 0 {
			return nil, fmt.Errorf("beside its PEM it has %d other bytes, which may be a list in another form: "+
				"convert that with `openssl crl`, and begin any comment with #", len(rest))
		}
		der = nil
		for _, block := range blocks {
			der = append(der, block.Bytes...)
		}
	}
	for len(der) > 0 || all == nil {
		l := &list{serials: map[string]bool{}}
		if der, err = asn1.Unmarshal(der, &l.raw); err != nil {
			return nil, fmt.Errorf("list %d is missing, damaged, or not a revocation list in PEM or DER", len(all)+1)
		}
		if err := l.index(); err != nil {
			return nil, fmt.Errorf("the list of %q: %w", l.issuer, err)
		}
		all = append(all, l)
	}
	return all, nil
}

func (l *list) index() error {
	var issuer pkix.Name
	issuer.FillFromRDNSequence(&l.raw.TBSCertList.Issuer)
	l.issuer = issuer.String()
	for _, e := range l.raw.TBSCertList.Extensions {
		if e.Id.Equal(authorityKeyID) {
			var value struct {
				ID []byte `asn1:"optional,tag:0"`
			}
			if _, err := asn1.Unmarshal(e.Value, &value); err != nil {
				return err
			}
			l.keyID = value.ID
		}
	}
	for _, entry := range l.raw.TBSCertList.RevokedCertificates {
		if slices.ContainsFunc(entry.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(certificateIssuer) }) {
			return errors.New("it is indirect: give a list from each CA itself")
		}
		l.serials[entry.SerialNumber.String()] = true
	}
	return nil
}

func (l *list) names(ca *x509.Certificate) bool { return l.issuer == ca.Subject.String() }

func (l *list) signedBy(ca *x509.Certificate) bool {
	key := string(ca.RawSubjectPublicKeyInfo)
	signed, known := l.signers.Load(key)
	if !known {
		signed = ca.CheckCRLSignature(&l.raw) == nil
		l.signers.Store(key, signed)
	}
	return signed.(bool)
}

// claimsOtherKey reports whether l says that it is from another CA than ca, whatever their names.
func (l *list) claimsOtherKey(ca *x509.Certificate) bool {
	return len(l.keyID) > 0 && len(ca.SubjectKeyId) > 0 && !bytes.Equal(l.keyID, ca.SubjectKeyId)
}

func (l *list) errSignature() error {
	return fmt.Errorf("--client-crl-file: the list of %q does not have the signature of the trusted CA of that name", l.issuer)
}

// checkSignatures refuses a list that is in a trusted CA's name, and is not from it.
func (r revocations) checkSignatures(cas *CAs) error {
	for _, l := range r {
		if slices.ContainsFunc(cas.all, l.names) && !slices.ContainsFunc(cas.all, l.signedBy) {
			return l.errSignature()
		}
	}
	return nil
}

// checkChain refuses a verified chain in which any certificate is revoked.
func (r revocations) checkChain(chain []*x509.Certificate, cas *CAs) error {
	for i, issuer := range chain[1:] {
		if err := r.check(chain[i], issuer, cas); err != nil {
			return err
		}
	}
	// A chain may end at a trusted intermediate, which its root has since revoked.
	top := chain[len(chain)-1]
	for _, l := range r { // without that root there is no key to check its list with, so the list is believed
		if l.serials[top.SerialNumber.String()] && l.issuer == top.Issuer.String() && !slices.ContainsFunc(cas.all, l.names) {
			return errRevoked(top)
		}
	}
	for _, ca := range cas.all {
		if bytes.Equal(top.RawIssuer, ca.RawSubject) && !slices.ContainsFunc(chain, ca.Equal) && top.CheckSignatureFrom(ca) == nil {
			if err := r.checkChain(append(slices.Clip(chain), ca), cas); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r revocations) check(cert, issuer *x509.Certificate, cas *CAs) error {
	for _, l := range r {
		switch {
		case !l.names(issuer):
		case l.signedBy(issuer):
			if l.serials[cert.SerialNumber.String()] {
				return errRevoked(cert)
			}
		case l.claimsOtherKey(issuer) || slices.ContainsFunc(cas.all, l.signedBy): // a CA and its successor may share a name
		default:
			return l.errSignature()
		}
	}
	return nil
}

func errRevoked(cert *x509.Certificate) error {
	return fmt.Errorf("%q has revoked the certificate of %q, with serial number %x", cert.Issuer, cert.Subject, cert.SerialNumber)
}
