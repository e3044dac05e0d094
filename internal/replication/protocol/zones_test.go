package protocol

import (
	"math/bits"
	"slices"
	"strconv"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Every way to put up to seven candidates in four zones or none is compared with all the sets that could be chosen.
func TestTheChoiceOfVotersInEverySmallCluster(t *testing.T) {
	t.Parallel()
	var extend func(zones []string, used int)
	extend = func(zones []string, used int) {
		for replicas := 2; replicas <= 7; replicas++ {
			if chosen, fault := judgeChoice(zones, replicas); fault != "" {
				t.Fatalf("zones %q, %d replicas: chose %v, but %s", zones, replicas, chosen, fault)
			}
		}
		// Zones are alike but for their names, so they are taken up in order.
		for i, zone := range []string{"", "w", "x", "y", "z"} {
			if len(zones) < 7 && i <= used+1 {
				extend(append(slices.Clone(zones), zone), max(used, i))
			}
		}
	}
	extend(nil, 0)
}

func judgeChoice(zones []string, replicas int) (chosen head.Voters, fault string) {
	quorum := replicas/2 + 1
	var candidates head.Voters
	for i := range zones {
		candidates = append(candidates, head.Member{Name: strconv.Itoa(i), Incarnation: entry.Incarnation(i)})
	}
	zoneOf := func(m head.Member) string { return zones[m.Incarnation] }
	chosen = chooseVoters(candidates, zoneOf, replicas, quorum)

	// A set, with a bit for each candidate, is sound if it is known to have enough seals left without any one zone.
	sound := func(set uint) bool {
		size, inZone := bits.OnesCount(set), map[string]int{}
		for i, zone := range zones {
			inZone[zone] += int(set >> i & 1)
		}
		seals := size - quorum + 1
		return size >= quorum && size <= replicas && inZone[""] == 0 &&
			!slices.ContainsFunc(zones, func(lost string) bool { return size-inZone[lost] < seals })
	}
	largest := 0
	for set := range uint(1) << len(zones) {
		if sound(set) {
			largest = max(largest, bits.OnesCount(set))
		}
	}
	var all, zoned uint
	for _, v := range chosen {
		all |= 1 << v.Incarnation
		if zoneOf(v) != "" {
			zoned |= 1 << v.Incarnation
		}
	}
	rest := slices.DeleteFunc(slices.Clone(candidates), chosen.Contains)
	full := min(len(zones), replicas)
	switch {
	case len(chosen) > replicas || bits.OnesCount(all) != len(chosen):
		fault = "that is too many, or one twice"
	case largest > 0 && (!sound(zoned) || bits.OnesCount(zoned) != largest):
		fault = "a set of " + strconv.Itoa(largest) + " would outlast any zone"
	case largest == 0 && len(chosen) != full:
		fault = "an empty seat gains nothing"
	case len(chosen) < full && slices.ContainsFunc(rest, func(m head.Member) bool { return zoneOf(m) == "" }):
		fault = "a forgotten zone must not cost a seat"
	case len(zones) > 0 && zones[0] != "" && all&1 == 0:
		fault = "a leader with a zone votes"
	case zoned == 0 && !slices.Equal(chosen, candidates[:full]):
		fault = "without zones the first are chosen"
	case !slices.Equal(chooseVoters(slices.Concat(chosen, rest), zoneOf, replicas, quorum), chosen):
		fault = "choosing again moves the voters"
	}
	return chosen, fault
}
