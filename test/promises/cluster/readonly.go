package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	h "promises/history"
)

// startReadOnly starts a node that follows the live bucket, at the ports of a node that is down, or of the one after the last.
func (t *turn) startReadOnly(at int, mayExit bool) *process {
	data, template := t.disk("read-only"), slices.Clone(t.Profile.Restore)
	t.must(errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700)))
	for i, arg := range template {
		template[i] = strings.ReplaceAll(arg, "{bucket}", t.addr(0, portBucket))
	}
	p, err := spawn(t.command(template, at, data), t.log("read-only"), func(err error) {
		if !mayExit {
			t.out.Write(h.Record{Exit: &h.Exit{T: h.Now(), Node: h.ReadOnlyNode, Err: fmt.Sprint(err)}})
		}
	})
	t.must(err)
	return p
}

func (t *turn) readOnlyNode() {
	defer kill(t.startReadOnly(t.Profile.Nodes, false))
	if !t.awaitReady(t.Profile.Nodes) {
		t.must(errors.New("the read-only node never got ready"))
		return
	}
	t.must(t.rec.VisitReadOnly(t.ctx, t.addr(t.Profile.Nodes, portClient)))
}

// readOnlyAtEndpoint gives a node's address to a read-only one, and the proxies new callers.
func (t *turn) readOnlyAtEndpoint() {
	t.terminate(t.followers[0])
	defer kill(t.startReadOnly(t.followers[0], false))
	t.awaitReady(t.followers[0])
	t.wait(4 * time.Second)
	t.rec.Redeal(t.ctx)
	t.wait(outage)
}

// readOnlyOnOldHead starts a read-only node on a head that was put back after a clean stop, of which the nodes' records tell.
func (t *turn) readOnlyOnOldHead() {
	t.must(t.bucket.snapshot(t.object("head"), t.disk("older-head")))
	t.wait(5 * time.Second)
	t.terminate(t.all()...)
	t.takeHead(true)
	t.returnHead(func() {
		defer kill(t.startReadOnly(t.Profile.Nodes, true))
		t.Fooled = t.awaitOK(t.Profile.Ready, t.Profile.Nodes, outage)
	})
}
