package quota

import (
	"runtime"
	"testing"
)

// In a container, the machine's cores may be many times the node's.
func TestSlowWorkGetsHalfTheCoresThatTheProcessMayUse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if cores := cap(NewLedger(Limits{}).cores); cores != 1 {
		t.Errorf("%d of 2 cores", cores)
	}
}
