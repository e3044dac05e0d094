package etcdapi_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func TestAQuietElectionKeepsNoCallerWhoseAccessHasEnded(t *testing.T) {
	f := serveUsers(t)
	ctx, cancel := context.WithTimeout(f.as("alice"), 30*time.Second)
	defer cancel()
	elections, name := v3electionpb.NewElectionClient(dialFrom(t, 1, f.address)), []byte("alice/e")
	must(f.kv().Put(ctx, putOf("alice/e/winner")))
	observer := must(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: name}))
	must(observer.Recv())
	campaign := make(chan error, 1)
	go func() { campaign <- failure(elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name})) }()
	eventually(t, "both wait", func() bool { return f.node.Watchers() == 3 })
	time.Sleep(100 * time.Millisecond) // or the answers that create their watches may be what ends them
	administer(f.node, auth.Change{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")})
	for _, err := range []error{failure(observer.Recv()), <-campaign} {
		if !strings.Contains(fmt.Sprint(err), "no longer permitted") {
			t.Error(err)
		}
	}
}
