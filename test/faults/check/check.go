// Package check judges what clients saw against Cairn's promises, which
// docs/guide/guarantees.md lists. Each promise is one function here.
//
// Searching for an order that explains a run is intractable at this size, and
// needless: the bucket holds the order that Cairn chose. So the checks ask
// whether that history is the work of the recorded requests and nothing else,
// whether every answer agrees with it, and whether it agrees with real time.
// The model of etcd's semantics used for this shares no code with the product.
// Porcupine gives a second opinion that uses neither history nor revisions.
package check

import (
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// A Violation is evidence against a promise.
type Violation struct{ Promise, Evidence string }

func (v Violation) String() string { return v.Promise + ": " + v.Evidence }

// evidenceMax bounds the violations reported for each promise: one bug breaks
// a promise thousands of times.
const evidenceMax = 5

var promises = []struct {
	name  string
	check func(*run)
}{
	{"the history is sound", historyIsSound},
	{"confirmed writes are kept", confirmedWritesAreKept},
	{"writes apply whole and once", writesApplyWholeAndOnce},
	{"refusals are true", refusalsAreTrue},
	{"answers match the history", answersMatchTheHistory},
	{"order respects real time", orderRespectsRealTime},
	{"registers are linearizable", registersAreLinearizable},
	{"watches are exact", watchesAreExact},
	{"compaction is explicit", compactionIsExplicit},
	{"key leases last", keyLeasesLast},
	{"the quota is kept", theQuotaIsKept},
	{"deposed leaders commit nothing", deposedLeadersCommitNothing},
}

// Run returns the evidence against each promise. The history must be that of a
// store which was empty when the record began, and had no other clients.
func Run(rec record.Record, history record.History) []Violation {
	for i, commit := range history {
		if due := int64(i) + 2; commit.Revision != due {
			return []Violation{{promises[0].name, fmt.Sprintf("revision %d comes where %d is due", commit.Revision, due)}}
		}
	}
	r := &run{Record: rec, model: newModel(history), seen: newSightings(rec)}
	r.compactions = slices.DeleteFunc(slices.Clone(rec.Ops), func(op *record.Op) bool { return op.Kind != record.Compact })
	r.findCauses()
	var violations []Violation
	for _, promise := range promises {
		r.evidence = nil
		promise.check(r)
		for _, evidence := range r.evidence {
			violations = append(violations, Violation{promise.name, evidence})
		}
	}
	return violations
}

// A run is a record and a history, indexed for the checks.
type run struct {
	record.Record
	*model
	seen        sightings
	compactions []*record.Op
	// causes holds the request behind each revision that has one.
	causes map[int64]*record.Op
	// expiries holds the key lease whose end explains each other revision.
	expiries map[int64]int64

	evidence []string
}

func (r *run) violation(format string, args ...any) {
	if len(r.evidence) < evidenceMax {
		r.evidence = append(r.evidence, fmt.Sprintf(format, args...))
	}
}
