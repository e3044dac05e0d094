package check

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	h "promises/history"
)

// withHeirs adds to the good history two clusters that were made from it, and a holder that kept its lease.
func withHeirs(t *testing.T) tampering {
	x := good(t)
	kvs := x.Ops[slices.IndexFunc(x.Ops, isFinal)].Result.Steps[0].KVs
	x.Holders = []*h.Holder{{Answers: 3, Write: time.Minute}}
	x.Heirs = []*h.Heir{{Name: "first", T: x.Ops[slices.IndexFunc(x.Ops, isFinal)].T, Whole: true, KVs: kvs, Revs: []int64{1e13}}, {Name: "second", KVs: kvs, Revs: []int64{2e13},
		Resumed: []h.Resumed{{Of: "first", From: 1e13 + 1, First: &h.Message{Compacted: 2e13 - 1}}}}}
	return x
}

var heirCorruptions = []corruption{
	{"an heir lacks a key", Inherited, func(x tampering) { x.Heirs[1].KVs = x.Heirs[1].KVs[1:] }},
	{"an heir does not serve", Inherited, func(x tampering) { x.Heirs[1].Err = "no answer" }},
	{"a rebuilt head lacks confirmed writes", Inherited, func(x tampering) {
		x.Heirs[0].KVs, x.Heirs[0].T, x.Heirs[0].Whole = x.truth().scan("", h.AllKeys, x.op(isPut).Result.Rev, nil), x.End.T, true
	}},
	{"rebuilding a head deletes an object", Inherited, func(x tampering) { x.Heirs[0].Whole, x.Heirs[0].Deleted = true, []string{"chunk"} }},
	{"a store that is not full has no space", Quota, func(x tampering) { refuse(x.add(x.op(isPut)), rpctypes.ErrNoSpace) }},
	{"a full store refuses a deletion", Quota, func(x tampering) {
		x.Faults[0].Full = &h.Span{To: x.End.T}
		refuse(x.add(x.op(isDelete)), rpctypes.ErrNoSpace)
	}},
	{"a node that was left behind keeps its watcher", SentAway, func(x tampering) {
		s := x.session("witness-0")
		x.Faults[0].Left = &h.Span{Nodes: []int{s.Node}, From: s.T, To: s.T + 1}
	}},
	{"two heirs confirm one revision", NewHistory, func(x tampering) { x.Heirs[1].Revs = x.Heirs[0].Revs }},
	{"a watcher hears nothing from an heir", NewHistory, func(x tampering) { x.Heirs[1].Resumed[0].First = nil }},
	{"a watcher crosses over to an heir", NewHistory, func(x tampering) { x.Heirs[1].Resumed[0].First = &h.Message{Events: []h.Event{{}}} }},
	{"a holder loses its lease", LeaseKept, func(x tampering) { x.Holders[0].Lost = true }},
	{"a new holder gets no answer", LeaseKept, func(x tampering) { x.Holders[0] = &h.Holder{Lost: true, Write: time.Second} }},
	{"a current watch is told of a compaction", WatchKept, func(x tampering) { x.refusedWatch().Current = true }},
}

func TestSoundHeirsPassAndSoDoesAHolderForWhichWritesWereTooSlow(t *testing.T) {
	x := withHeirs(t)
	x.Holders = append(x.Holders, &h.Holder{Lost: true, Write: 5 * time.Second})
	if report := x.check(); report.Verdict != Pass {
		t.Error(show(report))
	}
}
