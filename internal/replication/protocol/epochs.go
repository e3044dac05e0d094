package protocol

import "github.com/cairn-kv/cairn/internal/format/entry"

// epochs are what a process has seen, promised and done. Each only grows, and none is written to a disk:
// a later process has another incarnation, and the rules in closing.go say what its word is worth.
type epochs struct {
	epoch      entry.Epoch // the highest seen; lower ones are refused
	epochSince MonoTime
	sealed     entry.Epoch // this epoch and all below it are refused
	dismissed  entry.Epoch // this process has no part in the reads of this epoch or any below it
	cleared    entry.Epoch // the last that it won, and in which it dismissed the earlier ones' caretakers
	led        entry.Epoch // the last epoch that this process led
	followed   entry.Epoch // the last in which it followed another, and so will never lead
	forgotten  entry.Epoch // the last that it led, and has forgotten a part of
	counterPut uint64      // the highest of the heads that it has set out to put
	sole       entry.Epoch // the last that it won, and in which no other winner can have served
}

// observeEpoch notes that epoch has begun, which ends this process's part in all before.
func (m *Machine) observeEpoch(epoch entry.Epoch) {
	if epoch <= m.epoch {
		return
	}
	if m.leader != nil {
		m.leader.stepDown("a later epoch has begun")
	}
	m.epoch, m.epochSince = epoch, m.now
	m.source, m.vacancy, m.successor = nil, nil, ""
	// The new holder may not know yet that it has won.
	m.lostAt = m.now + m.winnersTime()
}
