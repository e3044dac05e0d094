package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
)

// rotCached damages a key's value on a node's disk.
func (q quiet) rotCached(n *cluster.Node, key string) {
	q.must(cluster.Await(q.patience(), "the value to reach the disk", func(context.Context) error {
		files, err := filepath.Glob(filepath.Join(valuesDir(n), "*"))
		for _, file := range files {
			data, _ := os.ReadFile(file)
			if at := strings.Index(string(data), q.values[key][100:132]); at >= 0 {
				return overwrite(file, at, []byte{^data[at]})
			}
		}
		return errors.Join(err, fmt.Errorf("it is in none of %v", files))
	}))
}

func TestNoNodeLeavesOnTheWordOfOneThatCannotReadAValue(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	rotten := q.follower()
	q.rotCached(rotten, "a")
	q.rot("a")
	for _, n := range q.cluster.Others(rotten) {
		q.must(errors.Join(n.Stop(q.patience()), n.WipeDisk()))
	}
	q.stopAll()
	q.requireAllInBucket()
}
