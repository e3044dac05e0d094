package cluster

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// If productDirs missed a directory, go test would reuse a cached result after a change there.
func TestProductDirsHoldEveryPackageOfTheCommand(t *testing.T) {
	const module = "github.com/cairn-kv/cairn/"
	listed, err := exec.Command("go", "list", "-deps", module+"cmd/cairn").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(listed)) {
		within, ours := strings.CutPrefix(path, module)
		if dir, _, _ := strings.Cut(within, "/"); ours && !slices.Contains(productDirs, dir) {
			t.Errorf("productDirs lacks %s, for %s", dir, path)
		}
	}
}
