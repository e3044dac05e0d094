package head

// QuorumZone returns the zone that holds a quorum of the voters, or "" if none does. Such a zone
// may have the only copies of confirmed writes, and no takeover is possible without it.
//
// A voter for which zoneOf returns "" may be anywhere, so it counts for the zone that has the most.
func (h *Head) QuorumZone(zoneOf func(Member) string) string {
	voters, largest := map[string]int{}, ""
	for _, v := range h.Voters {
		zone := zoneOf(v)
		voters[zone]++
		if zone != "" && (largest == "" || voters[zone] > voters[largest]) {
			largest = zone
		}
	}
	if voters[largest]+voters[""] < h.Quorum {
		return ""
	}
	return largest
}
