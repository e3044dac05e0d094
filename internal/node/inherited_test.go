package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFullNodesDiskIsTakenForOne(t *testing.T) {
	for file, want := range map[string]bool{
		"checkpoint/1-9-0-5-7.keys": false, // as a light node of v0.5.0 leaves it
		"checkpoint/draft":          false,
		"checkpoint/1-9-1-5-7.meta": true,
		"full-node/x":               true,
		"values/a.records1":         true,
	} {
		p := &deps{Config: Config{DataDir: t.TempDir()}}
		path := filepath.Join(p.DataDir, file)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 7), 0o600)); err != nil {
			t.Fatal(err)
		}
		if got := p.diskWasFull(5); got != want {
			t.Errorf("with %s it says %v", file, got)
		}
	}
}
