package replica

import (
	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A write that is large only for the ranges that it compares need not hold up the log, as other large
// work does. Its ranges are scanned beside the steps, while other writes go on, and it is then decided in a step like those.
// If the scan cannot tell, as when very many of its keys have changed meanwhile, it is large work after all.

// scanner runs one scan at a time.
type scanner struct {
	unscanned fair.Queue[arrival]
	scan      *store.Scan // or nil
	scanFor   arrival
	scanned   bool // its write waits to be decided, before the line
}

// decideBeside sees to a write that is too large for a step.
func (r *Replica) decideBeside(a arrival, loaded []*entry.KeyValue) {
	if a.wasScanned || loaded != nil || r.newest().NewScan(&a.Proposal.Command, r.StepKeys) == nil {
		r.decideLarge(a, loaded)
		return
	}
	a.wasScanned = true
	a.joins(&r.unscanned)
	r.startScan()
}

func (r *Replica) startScan() {
	for r.scan == nil && r.unscanned.Len() > 0 && r.newest() != nil {
		a, _ := r.unscanned.Pop(fair.Unlimited, false)
		if a.isLate(r.now.Instant) {
			r.turnAway(a)
			continue
		}
		scan, txn := r.newest().NewScan(&a.Proposal.Command, r.StepKeys), a.Proposal.Command.Txn
		if scan == nil { // the rest of it has grown
			a.joins(&r.waiting)
			continue
		}
		r.scan, r.scanFor = scan, a
		r.env.Compute(func() { scan.Run(txn) }, func() { r.scanned = true })
	}
}

func (r *Replica) decideScanned() {
	a, scan := r.scanFor, r.scan
	r.scan, r.scanFor, r.scanned = nil, arrival{}, false
	if r.newest() != nil {
		a.ranges = scan.In(r.newest(), a.Proposal.Command.Txn, r.StepKeys)
	}
	r.decide(a, nil)
	r.startScan()
}
