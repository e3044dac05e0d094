package node

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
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
