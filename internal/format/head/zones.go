package head

// QuorumZone returns the zone that holds a quorum of the voters, or "" if none does. Such a zone
// may have the only copies of confirmed writes, and no takeover is possible without it. zoneOf
// returns "" for a voter whose zone is not known.
func (h *Head) QuorumZone(zoneOf func(Member) string) string {
	inZone := map[string]int{}
	for _, voter := range h.Voters {
		zone := zoneOf(voter)
		inZone[zone]++
		if zone != "" && inZone[zone] >= h.Quorum() {
			return zone
		}
	}
	return ""
}
