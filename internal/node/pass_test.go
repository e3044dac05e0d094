package node

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

func TestAPassIsEncryptedAndOfUseOnlyToTheSameNode(t *testing.T) {
	config := Config{DataDir: t.TempDir(), Bucket: "file:///a", keys: crypttest.Ring(t, "a")}
	config.Protocol.Succession = protocol.SuccessionAuto
	p := &deps{Config: config}
	key := p.newPassKey()
	data, _ := json.Marshal(pass{Version: passVersion, Bucket: p.bucketHash(), Key: key})
	if err := p.writePass(data); err != nil {
		t.Fatal(err)
	}
	if file, _ := os.ReadFile(filepath.Join(p.DataDir, passFile)); bytes.Contains(file, base64.StdEncoding.AppendEncode(nil, key)) {
		t.Error("the file shows the key")
	}
	if read := p.readPass(); read == nil || !read.Key.Equal(key) {
		t.Errorf("it reads back as %v", read)
	}
	for what, change := range map[string]func(*Config){
		"no encryption key":      func(c *Config) { c.keys = nil },
		"another encryption key": func(c *Config) { c.keys = crypttest.Ring(t, "b") },
		"another bucket":         func(c *Config) { c.Bucket = "file:///b" },
		"no --succession":        func(c *Config) { c.Protocol.Succession = protocol.SuccessionOff },
		"a bucket that refused":  func(c *Config) { c.needsBucket = true },
	} {
		other := config
		if change(&other); (&deps{Config: other}).readPass() != nil {
			t.Errorf("it is used with %s", what)
		}
	}
}

func TestANodeHasNoPassIfThatAloneWouldLetAStrangerIn(t *testing.T) {
	for what, c := range map[string]struct {
		config Config
		want   bool
	}{
		"nothing else":      {Config{PeerListen: ":2380"}, false},
		"encryption":        {Config{PeerListen: ":2380", keys: crypttest.Ring(t, "a")}, true},
		"a CA for peers":    {Config{PeerListen: ":2380", PeerTLS: transport.Files{CA: "ca.crt"}}, true},
		"a trusted network": {Config{PeerListen: ":2380", InsecureListen: true}, true},
		"peers on loopback": {Config{PeerListen: "127.0.0.1:2380"}, true},
	} {
		c.config.DataDir, c.config.Protocol.Succession = t.TempDir(), protocol.SuccessionAuto
		p := &deps{Config: c.config, logger: slog.New(slog.DiscardHandler)}
		earlier, _ := json.Marshal(pass{Version: passVersion, Bucket: p.bucketHash(), Key: make([]byte, ed25519.PrivateKeySize)})
		if err := p.writePass(earlier); err != nil {
			t.Fatal(err)
		}
		if makes, uses := p.newPassKey() != nil, p.readPass() != nil; makes != c.want || uses != c.want {
			t.Errorf("with %s, it makes one: %v, and uses an earlier one: %v", what, makes, uses)
		}
	}
}
