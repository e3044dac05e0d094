package transport

import (
	"crypto/tls"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
)

func TestARecordInTheBucketMakesNoPeerOfWhoeverLacksTheEncryptionKey(t *testing.T) {
	var d directory
	with := func(names ...string) func(*Config) { return func(c *Config) { c.Keys = crypttest.Ring(t, names...) } }
	a, b, other := d.start(t, "a", with("old")), d.start(t, "b", with("new", "old")), d.start(t, "other", with("other"))
	if dialOnce(t, other, a) == nil {
		t.Error("a node with another key was welcomed")
	}
	for _, proof := range [][]byte{nil, greeting(nil), greeting(b.config.Keys.Prove([]byte("another session")))} {
		intrude(t, a, other.config.Credentials, append(append(hello{7, other.Identity, "a"}.encode(), proof...), encodeBatch([]byte("evil"))...))
	}

	// This listener welcomes anyone, and gives the dialler's proof back as its own.
	port := must(tls.Listen("tcp", "127.0.0.1:0", other.config.Credentials.tls))
	defer port.Close()
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			_, _ = readHello(conn)
			r, _ := readGreeting(conn)
			conn.Write(append(welcome{incarnation: other.Incarnation}.encode(), greeting(r.Take(r.Len()))...))
			conn.Close()
		}
	}()
	if err := dialOnce(t, a, &node{Identity: Identity{Member: other.Member, Address: port.Addr().String()}}); err == nil {
		t.Error("a listener without the key was trusted")
	}
	connect(a, b)
	exchange(a, b)
}

func TestAPeerIsShutOutOnceTheOnlyKeyThatItHasIsDropped(t *testing.T) {
	var d directory
	path := crypttest.File(t, "new", "old")
	keys := must(crypt.Load(path))
	a := d.start(t, "a", func(c *Config) { c.Keys = keys })
	thief := d.start(t, "thief", func(c *Config) { c.Keys = crypttest.Ring(t, "old") })
	connect(a, thief)

	crypttest.Write(t, path, "new")
	must(0, keys.Reload())
	a.await("down", "thief", false) // once for each of the two streams
	a.await("down", "thief", false)
	if dialOnce(t, thief, a) == nil {
		t.Error("it was let in again")
	}
}
