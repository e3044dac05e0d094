package check

import (
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const searchTimeout = 2 * time.Minute

// An access is one operation on a register, in terms of values alone.
type access struct {
	blind        bool // its answer was lost, so it found nothing
	found, wrote record.Digest
}

var registerModel = porcupine.Model{
	Init: func() any { return record.Digest(0) },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(access)
		ok := a.blind || a.found == state
		if a.wrote != 0 {
			state = a.wrote
		}
		return ok, state
	},
}

// registersAreLinearizable has porcupine search for an order of the operations
// on each register. It would hold even if the bucket told a consistent lie.
func registersAreLinearizable(r *run) {
	accesses := map[string][]porcupine.Operation{}
	found := map[record.Digest]bool{}
	var lost []*record.Op
	for _, op := range r.Ops {
		if len(op.Then) == 0 || !strings.HasPrefix(op.Then[0].Key, record.Registers) || op.Stale || !op.MayHaveApplied() {
			continue
		}
		if len(op.Results) == 0 {
			lost = append(lost, op)
			continue
		}
		a := access{wrote: op.Steps()[0].Value}
		for _, kv := range op.Results[0].KVs {
			a.found, found[kv.Value] = kv.Value, true
		}
		key := op.Then[0].Key
		accesses[key] = append(accesses[key], porcupine.Operation{Input: a, Call: int64(op.Call), Return: int64(op.Return)})
	}
	// A write in doubt whose value nobody found can go last, so leave it out.
	for _, op := range lost {
		if step := op.Then[0]; found[step.Value] {
			a := access{blind: true, wrote: step.Value}
			accesses[step.Key] = append(accesses[step.Key], porcupine.Operation{Input: a, Call: int64(op.Call), Return: int64(record.Forever)})
		}
	}
	for key, operations := range accesses {
		if result := porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout); result != porcupine.Ok {
			r.violation("porcupine's verdict on the %d operations on %s is %s", len(operations), key, result)
		}
	}
}
