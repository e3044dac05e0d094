package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// A process that starts during an outage cannot publish its key. So a node may keep a second key on
// its disk, its pass, with which it endorses the key of each process. Peers learn a node's pass from a
// process that the bucket vouches for. While Config.HonoursPasses, they trust any other that the pass endorses.

// endorsed keeps a pass's signature from meaning anything else.
const endorsed = "cairn process key:"

// An Acquaintance is a peer that is known without its record.
type Acquaintance struct {
	Identity Identity
	Pass     string // the public half, in hex
}

// endorse returns what a certificate for key carries as its subject key identifier, which is nothing without a pass.
func endorse(pass, key ed25519.PrivateKey) []byte {
	if pass == nil {
		return nil
	}
	return slices.Concat(pass.Public().(ed25519.PublicKey), ed25519.Sign(pass, append([]byte(endorsed), key.Public().(ed25519.PublicKey)...)))
}

// passOf returns the pass that endorses a certificate's key, or "".
func passOf(cert *x509.Certificate) string {
	if key, ok := cert.PublicKey.(ed25519.PublicKey); ok && len(cert.SubjectKeyId) > ed25519.PublicKeySize {
		pass, signature := cert.SubjectKeyId[:ed25519.PublicKeySize], cert.SubjectKeyId[ed25519.PublicKeySize:]
		if ed25519.Verify(pass, append([]byte(endorsed), key...), signature) {
			return hex.EncodeToString(pass)
		}
	}
	return ""
}

// PassOf returns the named node's pass, if this one knows it.
func (t *Transport) PassOf(name string) (pass string) {
	t.keys.mu.Lock()
	defer t.keys.mu.Unlock()
	if p := t.keys.known[name]; p != nil {
		pass = p.pass
	}
	return pass
}

// CallOnce is Call for a process that has yet to Start. It uses neither the listener nor the callbacks of streams.
func CallOnce(ctx context.Context, c Config, to Acquaintance, question []byte) ([]byte, error) {
	c.Known = []Acquaintance{to}
	t := &Transport{config: c, keys: newKeyring(c), links: map[string]*link{to.Identity.Name: {address: to.Identity.Address}}}
	return t.Call(ctx, to.Identity.Name, question)
}
