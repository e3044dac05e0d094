package protocol

// A seal cannot be undone, and only a put of the head can begin the next epoch. Suppose
// that the bucket takes no puts, and the leader merely stalls. If the voters sealed its
// epoch, nobody could serve until the bucket was back. So a candidate asks for seals only
// once it, or another eligible node, has landed a put that it sent after it last heard the
// leader. That put is the bucket check. It is sent as soon as the leader is late, and so
// has usually landed by the time that the leader is lost.
//
// None of this bears on safety: it only delays a takeover.

// A bucketCheck is the state of the check. It is discarded when the leader is heard again.
type bucketCheck struct {
	sendAt      MonoTime
	inFlight    int
	failures    int
	passedUntil MonoTime
}

// leaderLate reports whether the leader is lost, or was last heard more than lateAfter ago.
func (m *Machine) leaderLate() bool {
	return m.lostLeader() || m.now >= m.leaderDeadline-m.ProgressTimeout+m.lateAfter()
}

// pass records that the check has passed, and schedules the next one.
func (c *bucketCheck) pass(m *Machine) {
	c.failures = 0
	c.sendAt = m.now + m.ProgressTimeout
	c.passedUntil = m.now + m.checkValidity()
}

// checkBucket puts this node's record while the leader is late, until a takeover
// may begin. A read would not do, since a bucket may refuse only writes.
func (m *Machine) checkBucket() {
	if !m.leaderLate() {
		m.check = nil
		return
	}
	if m.check == nil {
		m.check = new(bucketCheck)
	}
	c := m.check
	if m.now < c.sendAt || !m.needsCheck() {
		return
	}
	// Hedge only if no check was sent lately, so that a leader that is often late costs
	// one put each time.
	copies := 1
	if m.now >= m.checkedAt+m.BucketTimeout {
		copies = m.Hedge
	}
	c.sendAt = m.now + m.BucketTimeout
	m.checkedAt = m.now
	record := m.currentRecord()
	for range copies {
		c.inFlight++
		m.env.PutNode(record, func(err error) {
			c.inFlight--
			if record != m.currentRecord() {
				m.refreshAt = m.now // this put may have overwritten a newer record
			}
			switch {
			case err == nil:
				c.pass(m)
				if m.leaderless != nil {
					m.leaderless.broadcastAt = 0
				}
			case c.inFlight == 0:
				c.failures++
				c.sendAt = m.now + m.backoff(c.failures)
			}
		})
	}
}

// needsCheck reports whether a takeover might have to wait for this node's check. There may
// be dozens of learners, so they check only once enough voters have lost the leader.
func (m *Machine) needsCheck() bool {
	ls := m.leaderless
	if m.sealingIsHarmless() || !m.eligible() || ls != nil && ls.agreedAt != 0 {
		return false
	}
	return m.head.Voters.Names(m.Self.Name) || m.isStandby() || ls != nil && m.agreed(ls)
}

// sealingIsHarmless reports whether a seal could not stop a leader that might still serve.
// That is so if the epoch is over anyway. It is also so if there are no voters, since the
// leader then needs no follower but its standby.
func (m *Machine) sealingIsHarmless() bool {
	return len(m.head.Voters) == 0 && !m.isStandby() || m.sealed >= m.epoch || m.holderGone()
}

// skipCheck is called when the stream to the leader breaks. If the leader was not yet late,
// it was probably killed, so there is no leader to protect and the check passes at once.
//
// That does not hold if this node has stalled, because streams also break after a long stall
// of either end. Nor is the check skipped while this node cannot put its record, because
// the bucket may well be down.
func (m *Machine) skipCheck() {
	if !m.leaderLate() && m.mayPutHead() && m.storedSerial == m.record.Serial {
		m.check = new(bucketCheck)
		m.check.pass(m)
	}
}

func (m *Machine) checkPassed() bool { return m.check != nil && m.now < m.check.passedUntil }

// mayRequestSeals reports whether some eligible node's check has passed, or none is needed.
func (m *Machine) mayRequestSeals() bool {
	for _, p := range m.peers {
		// Ignore a status from before the last flush: it may have spent seconds in a slow stream.
		if m.reportsLost(p) && p.status.Eligible && p.status.CheckPassed && p.status.Last.Compare(m.head.Tip) >= 0 {
			return true
		}
	}
	return m.sealingIsHarmless() || m.checkPassed()
}
