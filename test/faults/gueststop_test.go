package faults

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/known"
)

func TestAGuestStopsCleanly(t *testing.T) {
	known.SlowBug(t, "N42", "the guest stopped with")
	tr := begin(t, setup{flags: append(spillFlags(), "--succession", "auto")})
	tr.awaitPasses()
	tr.beginOutage(emulator.OutageErrors)
	tr.awaitOpenLine()
	guest := tr.follower()
	guest.Kill()
	tr.must(guest.Start())
	tr.awaitWrites(guest)
	if err := guest.Stop(tr.patience()); err != nil {
		t.Fatalf("the guest stopped with %v", err)
	}
	tr.end()
}
