package store

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestLeasesAreGrantedAgainAfterAFloodOfGrantsThoughNoKeyChanges(t *testing.T) {
	known.Bug(t, "stress-X3", "a day later")
	l := newLeader()
	for i := range keylessReceiptsMax {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: l.Revision(), succeeded: true})
	}
	l.pass(24 * 3600 * 1000)
	if v := l.propose(Proposal{Command: grant(1, 60), ID: l.newID(-1)}); v.Refusal != Accepted {
		t.Errorf("a day later a grant gets %v", v.Refusal)
	}
}
