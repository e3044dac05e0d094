package store

import (
	"encoding/binary"
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/auth"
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

func TestATokensRecordOnlyGrowsAndGoesOnceAllThreeClocksHavePassedIt(t *testing.T) {
	l, id := leaderWithUsers(), tokenID(1, 1)
	policy := l.Policy()
	l.record(0, auth.TokenRecord{TokenID: id, Expiry: 100})
	l.record(0, auth.TokenRecord{TokenID: id, Expiry: 50})
	if l.Policy() != policy {
		t.Error("a record changed the policy")
	}
	logged := l.now.Clock
	for _, c := range []struct{ leader, sender, passed, want int64 }{
		{1e6, 1e6, 100, 100}, {0, 0, 101, 100}, {101, 0, 101, 100}, {0, 101, 101, 100}, {101, 101, 101, 0},
	} {
		l.load(nil)
		l.now.Wall, l.now.Clock = c.leader, logged+c.passed
		if l.record(c.sender); l.TokenExpiry(id) != c.want || len(l.Policy().Users()) != 1 {
			t.Errorf("%+v: the expiry is %d, and the users are %q", c, l.TokenExpiry(id), l.Policy().Users())
		}
	}
}

func TestARecordFromAClockThatIsBehindHoldsUpNoOthersRemoval(t *testing.T) {
	l, behind, expired := leaderWithUsers(), tokenID(0, 1), tokenID(1, 1)
	l.record(0, auth.TokenRecord{TokenID: behind, Expiry: 1000})
	l.record(5000, auth.TokenRecord{TokenID: expired, Expiry: 5100})
	l.now.Wall, l.now.Clock = 5200, l.now.Clock+200
	if l.record(5200); l.TokenExpiry(behind) == 0 || l.TokenExpiry(expired) != 0 {
		t.Errorf("the records are %v", l.tokens.all())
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
