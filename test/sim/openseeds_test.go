package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestAnHeirReadsTheValuesOfItsSpill(t *testing.T) {
	known.Bug(t, "seeds-1", "cannot read values from its spill")
	if _, err := runUnclaimedHeirSeed(730050041, nil); err != nil {
		t.Fatal(err)
	}
}

func TestEveryConnectedVoterOfFiveServesInAnOutage(t *testing.T) {
	known.Bug(t, "seeds-2", "c does not serve")
	if _, err := runOutageSeed(740000255, nil); err != nil {
		t.Fatal(err)
	}
}
