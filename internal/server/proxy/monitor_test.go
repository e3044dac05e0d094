package proxy

import (
	"log/slog"
	"testing"

	"github.com/cairn-kv/cairn/internal/failover"
)

// A client of several proxies tells a copy, and a cluster from before a recovery, only by what they report.
func TestAProxyReportsItsOwnClusterAndItsNewestEpochWhateverTheOrderOfItsNodes(t *testing.T) {
	old := failover.NodeState{Usable: true, Cluster: 7, Identity: 5, Recovered: 1, Epoch: 2}
	later, copied := old, failover.NodeState{Cluster: 7, Identity: 6, Recovered: 8, Epoch: 9}
	later.Epoch++
	for _, nodes := range [][]failover.NodeState{{old, later, copied}, {copied, later, old}} {
		m := newMonitor(slog.New(slog.DiscardHandler), nil, nil)
		m.summarize(nodes)
		if view, _ := m.view(); view.Cluster != 7 || view.Identity != 5 || view.Recovered != 1 || view.Epoch != 3 {
			t.Errorf("of %+v it reports %+v", nodes, view)
		}
	}
}
