package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

// The head names a guest's last process as a voter until the bucket is back. So a takeover may need its disk.
func TestAGuestThatStopsSaysThatItsDiskIsNeeded(t *testing.T) {
	tr := begin(t, setup{flags: append(spillFlags(), "--succession", "auto")})
	tr.awaitPasses()
	tr.beginOutage(emulator.OutageErrors)
	leader, _ := tr.awaitOpenLine()
	guest := tr.follower()
	guest.Kill()
	tr.must(guest.Start())
	tr.awaitWrites(guest)
	if err := guest.Stop(tr.patience()); err == nil || !strings.Contains(guest.Log(), "may need this node's disk") {
		t.Fatalf("the guest stopped with %v", err)
	}
	leader.Kill()
	tr.setBucket(func(s *emulator.Settings) { s.Outage = "" })
	tr.must(leader.Start())
	tr.must(cluster.Await(tr.patience(), "the other two to wait for the guest", func(ctx context.Context) error {
		if _, err := leader.Get(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), "voters ["+guest.Name+"]") {
			return fmt.Errorf("/readyz ends with %v", err)
		}
		return nil
	}))
	tr.end()
}
