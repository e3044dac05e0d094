package etcdapi

import (
	"context"
	"fmt"
	"math"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// These turn a store.Cost into package admission's units, of which a small put is one.
const (
	// A write costs one more unit for every bytesPerUnit, and a range one for every keysPerUnit that it scans.
	bytesPerUnit = 1 << 10
	keysPerUnit  = 128
	// Looking a key up costs far less than writing it.
	readsPerUnit = 8
	// writeUnits is the fixed cost of sending any write to the leader and getting its result back.
	writeUnits = 8
	// A request is cheap if it costs at most cheapMax, as a compare-and-set of 28 KB does. A cheap read needs no seat.
	cheapMax = 32
	// A cheap write must also have at most cheapOpsMax operations and compare few keys, because the leader does that
	// work on one goroutine.
	cheapOpsMax = 8
	// opBytes is roughly the memory that a decoded operation takes, in addition to its key and value.
	opBytes = 256
)

// submitAdmitted waits for a seat that suits the cost of p, and then calls Backend.Submit.
func (s *Server) submitAdmitted(ctx context.Context, p store.Proposal) (store.Result, error) {
	switch p.Command.Kind {
	case store.KindTxn, store.KindGrant, store.KindRevoke, store.KindFence:
	default: // renewals already hold a seat, and only root or the node itself submits the other kinds
		return s.backend.Submit(ctx, p)
	}
	c := s.history.Current().CostOf(&p.Command, math.MaxInt)
	kept := min(c.Kept*s.options.MaxRequestBytes, store.KeptBytesMax) // a value kept by ignore_value may grow before the leader reads it
	level, units := admission.CheapWrites, c.Ops+c.Deleted+(c.Bytes+kept)/bytesPerUnit+c.Compared/keysPerUnit
	if units > cheapMax || c.Ops+c.Deleted > cheapOpsMax || c.Compared > keysPerUnit {
		level = admission.CostlyWrites
	}
	// Operations are counted a second time, because the leader cannot spread them over several cores.
	seat, err := clientOf(ctx).Enter(ctx, level, int64(writeUnits+units+c.Ops))
	if err != nil {
		return store.Result{}, fmt.Errorf("%w: it was still waiting behind other writes: %w", store.ErrRefused, err)
	}
	defer seat.Leave()
	return s.backend.Submit(ctx, p)
}

// readAdmitted runs read. If c is not cheap, it first waits for a seat.
func readAdmitted(ctx context.Context, c store.Cost, read func() error) error {
	units := (c.Ops+c.Deleted)/readsPerUnit + (c.Compared+c.Read)/keysPerUnit
	if units <= cheapMax {
		return read()
	}
	return clientOf(ctx).Do(ctx, admission.CostlyReads, int64(units), read)
}
