package store

import "testing"

func TestNoRequestIsForgottenWhileNoKeyChanges(t *testing.T) {
	l := newLeader()
	p := Proposal{Command: put("key", ""), ID: l.newID(1)}
	l.propose(p)
	l.pass(12 * 60_000)
	if v, _ := l.Decide(p, l.now); v.Refusal == TooOld {
		t.Error("it has been forgotten")
	}
}
