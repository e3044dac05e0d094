package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func TestAPassLetsInOnlyItsOwnNodeAndOnlyWhileItIsHonoured(t *testing.T) {
	t.Parallel()
	var d directory
	var honoured atomic.Bool
	host := d.start(t, "a", func(c *Config) {
		c.HonoursPasses = honoured.Load
		c.Answer = func(_ context.Context, question []byte) []byte { return question }
	})
	process := func(name string, pass ed25519.PrivateKey, published bool) Config {
		c := Config{Self: Identity{Member: head.Member{Name: name, Incarnation: 1}}, Cluster: 7, Lookup: d.lookup}
		if c.Credentials = must(NewEndorsedCredentials(Files{}, pass, quiet)); published {
			d.records.Store(name, head.Node{Member: c.Self.Member, PeerKey: c.Credentials.Fingerprint()})
		}
		return c
	}
	expect := func(who string, c Config, welcome bool) {
		t.Helper()
		if _, err := CallOnce(t.Context(), c, Acquaintance{Identity: host.Identity}, []byte("?")); (err == nil) != welcome {
			t.Fatalf("%s: %v", who, err)
		}
	}
	pass := newKey()
	expect("a process that has published its key", process("b", pass, true), true)
	expect("one without a pass", process("c", nil, true), true)
	guest := process("b", pass, false)
	expect("a guest while the bucket is well", guest, false)

	honoured.Store(true)
	expect("another pass", process("b", newKey(), false), false)
	expect("another node's pass", process("c", pass, false), false)
	expect("no pass", process("c", nil, false), false)
	expect("a guest in an outage", guest, true)

	host.Forget("b")
	expect("a guest whose last process left cleanly", process("b", pass, false), true)
	expect("the first guest again", guest, true)

	honoured.Store(false)
	expect("that guest afterwards", guest, true)
	expect("its successor, with a new pass", process("b", newKey(), true), true)
	honoured.Store(true)
	expect("the pass that was replaced", guest, false)
}

func TestAnEndorsementIsNoUseWithAnotherKey(t *testing.T) {
	key, other := newKey(), newKey()
	cert := must(certify(key, newKey(), &tls.Certificate{PrivateKey: key})).Leaf
	if passOf(cert) == "" {
		t.Fatal("the certificate has no endorsement")
	}
	if cert.PublicKey = other.Public(); passOf(cert) != "" {
		t.Error("it endorses another key too")
	}
}
