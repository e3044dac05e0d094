package record

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	h "promises/history"
)

const holderTTL = 60

// Hold starts a stock client that keeps a lease alive until ctx ends, and then records how it fared.
// It uses the node, or a proxy if there are any.
func (r *Recorder) Hold(ctx context.Context, node int) {
	config := r.stockConfig
	config.Endpoints = []string{r.lasting()[node%len(r.lasting())]}
	client, err := clientv3.New(config)
	if err != nil {
		return
	}
	defer client.Close()
	lease, err := client.Grant(ctx, holderTTL)
	if err != nil {
		return
	}
	holder := &h.Holder{T: h.Now(), TTL: holderTTL}
	var write sync.WaitGroup
	write.Go(func() {
		r.do(ctx, r.front(node), probeTimeout, plain(r.put("p/holder")))
		holder.Write = time.Duration(h.Now() - holder.T)
	})
	renewals, err := client.KeepAlive(ctx, lease.ID)
	if err == nil {
		for range renewals {
			holder.Answers++
		}
	}
	holder.Until, holder.Lost = h.Now(), !over(ctx)
	write.Wait()
	r.out.Write(h.Record{Holder: holder})
}
