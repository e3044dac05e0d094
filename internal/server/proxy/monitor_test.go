package proxy

import (
	"log/slog"
	"testing"

	"github.com/cairn-kv/cairn/internal/failover"
)

func TestAProxyReportsNoHolderWithAnEpochThatIsNotThatHolders(t *testing.T) {
	old, vacant := failover.NodeState{Usable: true, Epoch: 2, Holder: 100, Winner: 100}, failover.NodeState{Usable: true, Epoch: 3, Winner: 101}
	for _, nodes := range [][]failover.NodeState{{old, vacant}, {vacant, old}} {
		m := newMonitor(slog.New(slog.DiscardHandler), nil, nil)
		m.summarize(nodes)
		if view, _ := m.view(); view.Epoch != 3 || view.Holder != 0 || view.Winner != 101 {
			t.Errorf("of %+v it reports %+v", nodes, view)
		}
	}
}
