package store

import (
	"encoding/binary"
	"testing"

	"github.com/cairn-kv/cairn/internal/auth"
)

func leaderWithUsers() *leader {
	l := newLeader()
	for _, c := range []auth.Change{
		{Op: auth.AddUser, User: auth.Root}, {Op: auth.GrantRole, User: auth.Root, Role: auth.Root}, {Op: auth.Enable, Secret: []byte("secret")},
	} {
		l.do(Command{Kind: KindAuth, Auth: &c})
	}
	return l
}

func tokenID(owner uint32, n int) auth.TokenID {
	id := auth.TokenID{Owner: owner}
	binary.BigEndian.PutUint64(id.Digest[:], uint64(n))
	return id
}

func (l *leader) record(sendersWall int64, records ...auth.TokenRecord) {
	l.propose(Proposal{Command: Command{Kind: KindTokens, Tokens: records, Wall: sendersWall}, Caller: auth.Node})
}

func TestATokensRecordOnlyGrowsAndGoesOnceBothClocksHavePassedIt(t *testing.T) {
	l, id := leaderWithUsers(), tokenID(1, 1)
	policy := l.Policy()
	l.record(0, auth.TokenRecord{TokenID: id, Expiry: 100})
	l.record(0, auth.TokenRecord{TokenID: id, Expiry: 50})
	if l.Policy() != policy {
		t.Error("a record changed the policy")
	}
	for _, c := range []struct{ leader, sender, want int64 }{{0, 0, 100}, {101, 0, 100}, {0, 101, 100}, {101, 101, 0}} {
		l.load(nil)
		l.now.Wall = c.leader
		if l.record(c.sender); l.TokenExpiry(id) != c.want || len(l.Policy().Users()) != 1 {
			t.Errorf("%+v: the expiry is %d, and the users are %q", c, l.TokenExpiry(id), l.Policy().Users())
		}
	}
}

func TestOneUsersTokensLeaveRoomForOthers(t *testing.T) {
	l := leaderWithUsers()
	for n := 0; n < tokenRecordsMax*3/4; {
		var batch []auth.TokenRecord
		for ; len(batch) < TokenBatchMax; n++ {
			batch = append(batch, auth.TokenRecord{TokenID: tokenID(2, n), Expiry: 1})
		}
		l.record(0, batch...)
	}
	if held := l.tokens.countOf(2); held != tokenRecordsMax/2 {
		t.Errorf("one user has %d records", held)
	}
	for _, id := range []auth.TokenID{tokenID(0, 0), tokenID(1, 0), tokenID(2, 0), tokenID(3, 0)} {
		if l.record(0, auth.TokenRecord{TokenID: id, Expiry: 2}); l.TokenExpiry(id) != 2 {
			t.Errorf("a record of owner %d was not extended", id.Owner)
		}
	}
}
