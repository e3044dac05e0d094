package protocol

// spareShare says that the backlog has one part in so many of BacklogBytes to spare, for callers that have had no part in filling it.
const spareShare = 16

// SpareBacklogBytes returns how much of that room is left. A leader may use it while its Route is Queueing.
func (m *Machine) SpareBacklogBytes() int64 {
	if m.leader == nil {
		return 0
	}
	return m.leader.spareBytes()
}

// BacklogRoom returns how many bytes a leader can append before writes must wait.
func (m *Machine) BacklogRoom() int64 {
	if m.leader == nil {
		return 0
	}
	return max(m.BacklogBytes-m.leader.backlogBytes(), 0)
}

// spareBytes begins where the entry that filled the backlog ends, however large that was.
func (l *leader) spareBytes() int64 {
	spare := l.BacklogBytes / spareShare
	return min(max(max(l.BacklogBytes, l.filledTo)+spare-l.backlogBytes(), 0), spare)
}
