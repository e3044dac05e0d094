package recovery

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestALogThatALaterProcessSavedDoesNotShowThatTheVoterHasStopped(t *testing.T) {
	const voter, later entry.Incarnation = 1, 2
	for name, c := range map[string]struct {
		savedBy  map[string]entry.Incarnation // a leads
		headLost bool
		unopened bool // the head names no entry of its epoch
		waits    bool
	}{
		"the leader has sealed": {savedBy: map[string]entry.Incarnation{"a": voter, "b": later}},
		"a winner has sealed, and its predecessor may be a caretaker": {savedBy: map[string]entry.Incarnation{"a": voter}, unopened: true, waits: true},
		"a winner and a follower have sealed":                         {savedBy: map[string]entry.Incarnation{"a": voter, "b": voter}, unopened: true},
		"the leader's disk may be a copy":                             {savedBy: map[string]entry.Incarnation{"a": later}, waits: true},
		"both followers have sealed":                                  {savedBy: map[string]entry.Incarnation{"b": voter, "c": voter}},
		"a follower's disk may be a copy":                             {savedBy: map[string]entry.Incarnation{"b": later, "c": voter}, waits: true},
		"two have halted, perhaps on copies":                          {savedBy: map[string]entry.Incarnation{"b": voter, "c": voter}, headLost: true, waits: true},
		"one has halted, and one may be a copy":                       {savedBy: map[string]entry.Incarnation{"b": later, "c": voter}, headLost: true, waits: true},
		"all have restarted, and none is absent":                      {savedBy: map[string]entry.Incarnation{"a": later, "b": later, "c": later}, headLost: true},
	} {
		h := &head.Head{Cluster: 1, Epoch: 1, Counter: 1, Quorum: 2, Holder: head.Member{Name: "a", Incarnation: voter}}
		if !c.unopened {
			h.Tip.Epoch = h.Epoch
		}
		r := roll{head: h, sound: !c.headLost}
		for _, node := range []string{"a", "b", "c"} {
			record := head.Node{Member: head.Member{Name: node, Incarnation: voter}, Seen: h.Mark()}
			h.Voters = append(h.Voters, record.Member)
			if by, saved := c.savedBy[node]; saved {
				log := head.SavedLog{Node: node, Seen: h.Mark(), Process: voter}
				if record.Halted = c.headLost && by == voter; !c.headLost {
					log.Sealed, log.By, record.Incarnation = true, by, by
				}
				r.logs = append(r.logs, log)
			}
			r.records = append(r.records, record)
		}
		if _, waits := r.outageLease(); waits != c.waits || len(r.unheard()) != 3-len(c.savedBy) {
			t.Errorf("%s: it waits: %v, and gives up %v", name, waits, r.unheard())
		}
	}
}
