package store

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestNoRequestIsForgottenWhileNoKeyChanges(t *testing.T) {
	known.Bug(t, "audit-2", "it has been forgotten")
	l := newLeader()
	p := Proposal{Command: put("key", ""), ID: l.newID(1)}
	l.propose(p)
	l.pass(12 * 60_000)
	if v, _ := l.Decide(p, l.now); v.Refusal == TooOld {
		t.Error("it has been forgotten")
	}
}
