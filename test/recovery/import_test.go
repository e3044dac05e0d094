package recovery

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/cairn-kv/cairn/test/cluster"
)

func TestAZippedSnapshotIsImportedAndARefusedOneLeavesTheBucketUnchanged(t *testing.T) {
	source := startQuick(t, 1)
	source.writeSome("old")
	path := source.saveSnapshot()
	file, err := os.ReadFile(path)
	source.must(err)
	var zipped bytes.Buffer
	w := zip.NewWriter(&zipped)
	source.must(errors.Join(w.AddFS(fstest.MapFS{"etcd-snapshot": {Data: file}}), w.Close()))

	s := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket})
	for _, cut := range [][]byte{file[:len(file)-1], file[:len(file)-100], zipped.Bytes()[:zipped.Len()/2]} {
		s.must(os.WriteFile(path, cut, 0o600))
		if said, err := s.cairn("", "import", "--allow-no-hash", path); err == nil || !strings.Contains(said, "cut short") || len(s.download()) > 0 {
			t.Fatalf("the import ended with %v, and left %d objects", err, len(s.download()))
		}
	}
	s.must(os.WriteFile(path, zipped.Bytes(), 0o600))
	_, err = s.cairn("", "import", path)
	s.must(err)
	_, err = s.AddNode()
	s.must(err)
	s.confirmed = source.confirmed
	s.requireAllKept()
}
