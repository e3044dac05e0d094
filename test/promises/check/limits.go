package check

import (
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	h "promises/history"
)

// checkQuota demands that NOSPACE be said only while the store is kept full, and only to what may add to it.
func (c *checker) checkQuota(run *h.Run) {
	for _, op := range run.Ops {
		res := op.Result
		if res.Err != rpctypes.ErrNoSpace.Error() {
			continue
		}
		adds := op.Kind == h.Grant || op.Kind == h.Lock ||
			slices.ContainsFunc(slices.Concat(op.Then, op.Else), func(s h.Step) bool { return s.Do == h.Put })
		full := slices.ContainsFunc(run.Faults, func(f *h.Fault) bool { return f.Full != nil && res.T > f.Full.From && op.T < f.Full.To })
		if !c.holds(Quota, adds && full) {
			c.fail(Quota, "%v was told during %s that there is no space", op, faultAt(run, res.T).Name)
		}
	}
}

// checkLeft demands that the watcher which never leaves a node by itself be sent away by one that was left behind.
func (c *checker) checkLeft(run *h.Run, f *h.Fault) {
	for _, s := range run.Sessions {
		if !strings.HasPrefix(s.Watcher, "witness") || !slices.Contains(f.Left.Nodes, s.Node) || s.T > f.Left.From {
			continue
		}
		i := slices.IndexFunc(s.Messages, func(m *h.Message) bool { return m.Closed != "" })
		if i >= 0 && s.Messages[i].T > f.Left.From && !c.holds(SentAway, s.Messages[i].T < f.Left.To) {
			c.fail(SentAway, "node %d kept watcher %s all through %s", s.Node, s.Watcher, f.Name)
		}
	}
}
