package faults

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// -cold reaches the paths that fetch values, which a working cache hides; with reading and the simulation it found four bugs. It
// is off because the stories are then slower, and one has run out of time. Give it after a change to how values are kept or
// loaded. See journal/208-testing-without-values-at-hand.md.
var cold = flag.Bool("cold", false, "keep destroying the nodes' cached values in every story that has the usual load")

// rotInterval is far shorter than a node takes to fetch its values again.
const rotInterval = 50 * time.Millisecond

func valuesDir(n *cluster.Node) string { return filepath.Join(n.DataDir, "values") }

// keepRotting destroys the cached values of some nodes, again and again until the test ends.
func (tr *trial) keepRotting(nodes ...*cluster.Node) {
	var rotting sync.WaitGroup
	ctx, cancel := context.WithCancel(tr.Context())
	for _, n := range nodes {
		rotting.Go(func() {
			for wait.Sleep(ctx, rotInterval) == nil {
				files, _ := filepath.Glob(filepath.Join(valuesDir(n), "*"))
				for _, file := range files {
					rot(file)
				}
			}
		})
	}
	tr.Cleanup(func() {
		cancel()
		rotting.Wait()
	})
}

// rot fills a file with noise, or now and then cuts it short. The node may be removing it, so errors mean nothing.
func rot(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	if rand.N(20) == 0 {
		_ = file.Truncate(rand.N(info.Size() + 1))
		return
	}
	noise := make([]byte, info.Size())
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32())}).Read(noise)
	_, _ = file.Write(noise)
}

func TestValuesThatAreNotAtHandComeLateButRight(t *testing.T) {
	tr := begin(t, setup{cold: true})
	for _, n := range tr.cluster.Nodes() {
		_ = os.RemoveAll(valuesDir(n)) // it fails if the node has already made a new file
	}
	tr.carryOn()
	calmUntil := tr.load.Now()

	old := tr.leader()
	old.Kill()
	tr.awaitSuccessor(old)
	tr.carryOn()
	tr.must(old.Start())
	together(tr.cluster.Nodes(), (*cluster.Node).Kill)
	tr.must(os.RemoveAll(valuesDir(old)))
	tr.settle()

	fromBucket := regexp.MustCompile(`(?m)^\w+_values_from_bucket_total [1-9].*`)
	for _, n := range tr.cluster.Nodes() {
		metrics, err := n.Get(tr.patience(), "/metrics")
		tr.must(err)
		if !fromBucket.Match(metrics) {
			t.Errorf("%s had every value at hand", n)
		}
	}
	rec := tr.judge()
	tr.requireNoFailures(rec, func(op *record.Op) bool { return op.Return > calmUntil })
	for _, succeeded := range []bool{true, false} {
		if !slices.ContainsFunc(rec.Ops, func(op *record.Op) bool {
			return op.Outcome == record.Confirmed && op.Succeeded == succeeded && len(op.If) > 0 && rec.ValueBytes[op.If[0].Value] > entry.SmallValueBytesMax
		}) {
			t.Errorf("no compare of a large value came out %v", succeeded)
		}
	}
}
