package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The first to restart has led, and the second time it has lost its cache of values too.
func TestANodeThatRestartsInAnOutageServesAgainAndVotesOnceItEnds(t *testing.T) {
	tr := begin(t, setup{keepHistory: true, flags: append(spillFlags(), "--succession", "auto")})
	large := tr.fill(100, 2000)
	tr.awaitPasses()
	tr.beginOutage(emulator.OutageErrors)
	n, _ := tr.awaitOpenLine()
	client := clustertest.Client(t, n.ClientAddress)
	tr.awaitMoreSpilled(n)
	then, err := client.Get(tr.patience(), "", clientv3.WithPrefix())
	tr.must(err)

	for _, losesValues := range []bool{false, true} {
		n.Kill()
		if losesValues {
			tr.must(os.RemoveAll(filepath.Join(n.DataDir, "values")))
		}
		tr.awaitWrites(tr.cluster.Others(n)...)
		confirmed := tr.load.Revision()
		tr.must(n.Start())
		first, err := client.Get(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithSerializable())
		tr.must(err)
		if first.Header.Revision < confirmed {
			t.Errorf("its first answer is of revision %d, though %d was confirmed before it started", first.Header.Revision, confirmed)
		}
		other := clustertest.Client(t, tr.cluster.Others(n)[0].ClientAddress)
		same, err := other.Get(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithRev(first.Header.Revision))
		if tr.must(err); fmt.Sprint(first.Kvs) != fmt.Sprint(same.Kvs) {
			t.Errorf("at revision %d it shows other keys than another node", first.Header.Revision)
		}
		if tr.awaitWrites(n); !losesValues {
			tr.requireReplay(then)
		}
	}
	if _, err := n.Get(tr.patience(), "/readyz"); err == nil || !strings.Contains(err.Error(), "has no vote") {
		t.Errorf("its /readyz says %v", err)
	}
	large.Abandon()
	tr.end()
}

// awaitPasses waits until each node's disk tells of the others.
func (tr *trial) awaitPasses() {
	tr.Helper()
	for _, n := range tr.cluster.Nodes() {
		tr.must(cluster.Await(tr.patience(), fmt.Sprint(n, " to write its pass"), func(context.Context) error {
			var pass struct{ Peers []any }
			data, err := os.ReadFile(filepath.Join(n.DataDir, "pass"))
			if err := errors.Join(err, json.Unmarshal(data, &pass)); err != nil || len(pass.Peers) == len(tr.cluster.Others(n)) {
				return err
			}
			return fmt.Errorf("it has %d peers", len(pass.Peers))
		}))
	}
}
