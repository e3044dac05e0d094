package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A mutant is a bug that is put into the shipped source on purpose, through the
// compiler's overlay, to show that the simulation would catch it.
type mutant struct {
	name  string
	edits []edit
	// The search starts at a seed that once caught it. Any change to the protocol
	// or the simulation reshuffles the seeds, and the search then just takes longer.
	seed uint64
	// scenario catches it instead, where chance would need too many seeds.
	scenario string
}

// An edit replaces text that occurs once in a file under internal/.
type edit struct{ file, old, new string }

// searchSeeds bounds the search for one mutant.
const searchSeeds = 20_000

var mutants = []mutant{
	// Those that a model of the protocol caught.
	{name: "put before sealing", seed: 120, edits: []edit{
		{"replication/protocol/takeover.go", "m.sealed = m.epoch\n\tm.follower = nil", ""}}},
	{name: "one seal too few", seed: 298, edits: []edit{
		{"format/head/head.go", "len(h.Voters) - h.Quorum() + 1", "max(1, len(h.Voters)-h.Quorum())"}}},
	{name: "no incarnations", seed: 147, edits: []edit{
		{"replication/protocol/takeover.go", "h.Voters.Contains(r.from)", "m.sealFor(r.from.Name, &attempt{}).Voter != 0"}}},
	{name: "a takeover changes the voters", seed: 1682, edits: []edit{
		{"replication/protocol/takeover.go", "next.Epoch = m.epoch + 1", `
			live := head.Voters{m.Self}
			for _, p := range m.peers {
				if m.reportsLost(p) && len(live) < next.Replicas {
					live = append(live, p.process)
				}
			}
			if len(next.Voters) > 0 && len(live) >= next.Quorum() {
				next.Voters = live
			}
			next.Epoch = m.epoch + 1`}}},
	{name: "serving before the opening entry is committed", seed: 41, edits: []edit{
		{"replication/protocol/lead.go", "index < l.opening || ", ""}}},
	{name: "the bucket does not win", seed: 3630, edits: []edit{
		{"replication/protocol/takeover.go", "if !m.holds(m.head.Tip) {", "if m.log.last().Index < m.head.Tip.Index {"},
		{"replication/protocol/takeover.go", "r.HoldsTip && ", ""}}},
	{name: "no phase with both voter sets", scenario: "TestALargerQuorumBindsWhileItsPutIsInDoubt", edits: []edit{
		{"replication/protocol/lead.go", "held = min(held, l.quorumIndex(l.change.voterSet))", ""},
		{"replication/protocol/readindex.go", " && (l.change == nil || l.confirmedBy(l.change.voterSet, r))", ""}}},
	{name: "new voters need not hold the log", seed: 2403, edits: []edit{
		{"replication/protocol/flush.go", " && max(tip, l.quorumIndex(l.change.voterSet)) >= l.change.through", ""}}},
	{name: "new voters are counted by the old quorum", scenario: "TestALargerQuorumBindsWhileItsPutIsInDoubt", edits: []edit{
		{"replication/protocol/lead.go", "-set.settings.Quorum()]", "-min(set.settings.Quorum(), l.m.head.Quorum())]"}}},
	{name: "old voters are counted by the new quorum", scenario: "TestASmallerQuorumIsNotEnoughUntilItsPutHasLanded", edits: []edit{
		{"replication/protocol/lead.go", "-set.settings.Quorum()]", "-min(set.settings.Quorum(), l.m.Settings.Quorum())]"}}},
	{name: "a leader alone speaks for the cluster", scenario: "TestALeaderThatIsCutOffChangesNoSetting", edits: []edit{
		{"replication/protocol/settings.go", "live <= silent", "live <= silent && false"}}},
	{name: "a quorum that is a minority speaks for the cluster", scenario: "TestAZoneThatIsCutOffChangesNoSetting", edits: []edit{
		{"replication/protocol/settings.go", "live <= silent", "live <= silent && live < current.Quorum()"}}},
	{name: "rule c with only r answers", seed: 3111, edits: []edit{
		{"replication/protocol/takeover.go", "answered == len(h.Voters) && ", ""}}},
	{name: "rule c with old answers", scenario: "TestAnOldAnswerDoesNotCloseAnEpoch", edits: []edit{
		{"replication/protocol/takeover.go", "a.counter != m.head.Counter || ", ""},
		{"replication/protocol/takeover.go", "m.restore.needed = true\n\t\tls.attempt = nil", "m.restore.needed = true"},
		{"replication/protocol/leaderless.go", "ls.agreedAt, ls.attempt = 0, nil", "ls.agreedAt = 0"}}},
	{name: "an empty disk is trusted", scenario: "TestATrustedDiskThatLostItsLogClosesNoEpoch", edits: []edit{
		{"replication/protocol/takeover.go", "h.TrustDisks && remembered >=", "h.TrustDisks && answered >="}}},
	{name: "a damaged disk is trusted", scenario: "TestATrustedDiskThatLostItsLogClosesNoEpoch", edits: []edit{
		{"storage/wal/open.go", "l.base, l.incarnations, l.segments = entry.Origin, nil, nil", "l.base, l.segments = entry.Origin, nil"}}},
	{name: "a node's own flag makes it trust disks", scenario: "TestOnlyTheHeadSaysWhetherDisksAreTrusted", edits: []edit{
		{"replication/protocol/takeover.go", "h.TrustDisks && ", "m.Settings.TrustDisks && "}}},
	{name: "a restarted process inherits the vote", scenario: "TestAForgottenSealDoesNotHelpTheOldLeader", edits: []edit{
		{"replication/protocol/lead.go", "p != nil && p.member == member", "p != nil"}}},
	{name: "rule b without having led", scenario: "TestAHolderThatNeverLedDoesNotCloseItsEpochAlone", edits: []edit{
		{"replication/protocol/takeover.go", "r.from == h.Holder && r.Led", "r.from == h.Holder"}}},
	{name: "a timed read while leaving bucket mode", scenario: "TestALeaseAllowsNoReadWhileLeavingBucketMode", edits: []edit{
		{"replication/protocol/readindex.go", "(l.change == nil || l.confirmedBy(", "(l.change == nil || len(l.m.head.Voters) == 0 || l.confirmedBy("}}},
	{name: "a lease timed from a retry", seed: 55, edits: []edit{
		{"replication/protocol/lease.go", "p.sendAt = m.now + m.BucketTimeout", "p.sendAt, p.firstSent = m.now+m.BucketTimeout, m.now"}}},
	{name: "a winner whose reply came late leads anyway", scenario: "TestAWinnerThatHasSealedItsEpochDoesNotLead", edits: []edit{
		{"replication/protocol/takeover.go", " || m.sealed >= next.Epoch", ""}}},
	{name: "an old leader adopts its successor's flushed tip", seed: 411, edits: []edit{
		{"replication/protocol/lease.go", `m.leader.stepDown("another node has written the head")`, `
			m.head.Tip.Index = max(m.head.Tip.Index, min(v.Tip.Index, m.log.last().Index))
			m.leader.commit()
			m.leader.stepDown("too late")`}}},
	{name: "a follower shows what it loaded from the bucket", seed: 358, edits: []edit{
		{"replication/protocol/restore.go", "m.restore.needed = false", "m.restore.needed = false; m.publish(at.Index)"}}},

	// And some for the checks that those do not call on.
	{name: "rule d without its margin", scenario: "TestASlowClockDoesNotOutlastATakeoverWithoutVoters", edits: []edit{
		{"replication/protocol/config.go", "return lease + lease/10", "return lease"}}},
	{name: "committing on a lapsed lease", scenario: "TestAnAcknowledgementAfterTheLeaseCommitsNothing", edits: []edit{
		{"replication/protocol/lead.go", "if l.stopped || !l.mayCommit() {", "if l.stopped {"}}},
	{name: "an expiry leaves its keys", seed: 44, edits: []edit{
		{"kv/store/decide.go", "&entry.Body{Changes: deletions, ", "&entry.Body{Changes: deletions[:0], "}}},
	{name: "a key stays attached to a lease that it has left", seed: 39, edits: []edit{
		{"kv/store/lease.go", "old.Lease != 0 {\n\t\tedits", "old.Lease != 0 && current == nil {\n\t\tedits"}}},
	{name: "a key is attached to a lease that is gone", seed: 17, edits: []edit{
		{"kv/store/txn.go", "s.Lease(id); !alive {", "s.Lease(id); !alive && false {"}}},
	{name: "a repeat that deletes nothing is not fenced", seed: 1395, edits: []edit{
		{"kv/store/decide.go", "fences := identified && ", "fences := identified && !result.Succeeded && "}}},
	{name: "acknowledging before the sync", seed: 1809, edits: []edit{
		{"replication/protocol/follow.go", "min(f.matched, m.disk.synced)", "f.matched"},
		{"replication/protocol/lead.go", "index = l.m.disk.synced", "index = l.m.log.last().Index"}}},
	{name: "a woken leader uploads before it reads the head", seed: 161, edits: []edit{
		{"replication/protocol/lease.go", "m.stalledAt = m.now", ""}}},
	{name: "a failed compare does not wait for what it saw", seed: 29, edits: []edit{
		{"replication/replica/proposer.go", "through = r.newest().Position().Index", ""}}},
	{name: "a repeat takes a new id", seed: 37, edits: []edit{
		{"replication/replica/forwarder.go", "if id.IsZero() {", "if id.IsZero() || c.attemptsInDoubt > 0 {"}}},
	{name: "an unknown outcome is called a refusal", seed: 49, edits: []edit{
		{"replication/replica/forwarder.go", "if c.attemptsInDoubt == 0 {", `if c.attemptsInDoubt == 0 || r.Route().Leader == "" {`}}},
	{name: "a resolved request is not fenced", seed: 240, edits: []edit{
		{"kv/store/decide.go", "fences := identified && ", "fences := false && "}}},
	{name: "the key leases' clock runs fast", seed: 31, edits: []edit{
		{"replication/replica/proposer.go", "r.clock += min(elapsed, r.ProgressTimeout)", "r.clock += min(elapsed, r.ProgressTimeout) * 9 / 8"}}},
	{name: "a step decides all that waits", scenario: "TestOverloadLevelsOff", edits: []edit{
		{"replication/replica/proposer.go", "stepBudget = time.Millisecond", "stepBudget = time.Hour"}}},
	{name: "a crowded line is served in order", scenario: "TestOverloadLevelsOff", edits: []edit{
		{"replication/replica/queue.go", "congested && ", "false && "}}},
	{name: "a leader decides a large deletion inside a step", scenario: "TestALargeDeletionHoldsUpNoStep", edits: []edit{
		{"replication/replica/proposer.go", "r.newest().Exceeds(&p.Command, r.StepKeys)", "false"}}},
	{name: "a follower applies a large deletion inside a step", scenario: "TestALargeDeletionHoldsUpNoStep", edits: []edit{
		{"replication/replica/large.go", "len(e.Changes) <= r.StepKeys", "true"}}},
	{name: "a write that a busy leader hands back loses its place", scenario: "TestAFollowerOffersItsOldest", edits: []edit{
		{"replication/replica/forwarder.go", "case r.heldOutOfOrder:", "case false:"}}},
	{name: "a leader forgets how long a write has waited", scenario: "TestWritesThatAreHandedBack", edits: []edit{
		{"replication/replica/proposer.go", " - req.Age", ""}}},
	{name: "the leader's own writes take all the room in the backlog", scenario: "TestFollowersGetAShareOfAFullBacklog", edits: []edit{
		{"replication/protocol/lead.go", "l.m.now < l.admittedAt+l.m.BucketTimeout", "false"}}},
	{name: "the writes during a restore are dropped", scenario: "TestAVoterThatWasAwayCatchesUp", edits: []edit{
		{"replication/protocol/protocol.go", "m.app.Defer(m.log.base, m.log.items[0].Entry)", ""}}},
	{name: "the writes during a restore are kept without a bound", scenario: "TestAFollowerWithNoRoomForTheWrites", edits: []edit{
		{"replication/replica/replica.go", "a.Quota.MemoryBytes > 0 && ", "false && "}}},
	{name: "a repeat is turned away", scenario: "TestOverloadTurnsAwayNoWriteThatALeaderMayHaveTaken", edits: []edit{
		{"replication/replica/proposer.go", "if a.Proposal.Repeat {", "if false {"}}},
	{name: "a voter relays from a log that is not the leader's", scenario: "TestAVoterRelaysOnlyTheLeadersEntries", edits: []edit{
		{"replication/protocol/relay.go", "!m.log.contains(r.Through)", "r.Through.Index > m.log.last().Index"}}},
	{name: "a name that another process has used is not taken back", scenario: "TestARecordOverwrittenLongAfterTheStartIsRepairedToo", edits: []edit{
		{"replication/protocol/directory.go", "if m.now >= m.reclaimAt {", "if false {"}}},
	{name: "an idle leader's heartbeats are relayed", scenario: "TestARelayThatFailsWhileNothingIsWrittenDeposesNobody", edits: []edit{
		{"replication/protocol/relay.go", " && (a.After.Index < p.sent || p.received < p.sent)", ""}}},
	{name: "a failed relay is kept", scenario: "TestALearnerOutlastsItsRelay", edits: []edit{
		{"replication/protocol/relay.go", "p.progressAt+l.m.relayTimeout()", "p.progressAt+time.Hour"}}},
	{name: "the maintainer deletes a chunk that is about to be named", seed: 44, edits: []edit{
		{"storage/archive/gc.go", "return o.last <= h.Tip.Index", "return true"}}},
	{name: "an inline chunk is indexed without being uploaded", seed: 19, edits: []edit{
		{"storage/archive/index.go", "a.UploadInline(ctx, indexed)", "a.UploadInline(ctx, nil)"}}},

	// Those that review found in real clusters, and that the simulation could not then see.
	{name: "a deletion of nothing is resolved as applied", seed: 183, edits: []edit{
		{"kv/store/result.go", "r.Succeeded && !r.NoOp && ", "r.Succeeded && "}}},
	{name: "the write fence lasts the node's own leader timeout", seed: 2815, edits: []edit{
		{"replication/protocol/lease.go", "min(m.now+fenceLength, l.leaseEnd)", "min(m.now+m.LeaderTimeout, l.leaseEnd)"},
		{"replication/protocol/lease.go", "gap < fenceLength || ", "gap < m.LeaderTimeout || "}}},
	{name: "the backlog ignores replaced values", scenario: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
		{"replication/protocol/lead.go", "l.backlogBytes() < l.m.BacklogBytes", "l.m.log.bytesAfter(l.m.head.Tip.Index) < l.m.BacklogBytes"}}},
	{name: "the recent log ignores replaced values", scenario: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
		{"replication/protocol/log.go", "l.sizeAfter(l.base.Index) > size", "l.bytesAfter(l.base.Index) > size"}}},
	{name: "all chunks are built at once", scenario: "TestDeletingMostOfTheDataAtOnceFitsInMemory/large", edits: []edit{
		{"replication/protocol/upload.go", "return uploading == 0 || ", "return true || "}}},
	{name: "all uploads share the link at once", scenario: "TestWritesThatOutrunTheLinkToTheBucketAreStillFlushed", edits: []edit{
		{"replication/protocol/upload.go", "return uploading == 0 || ", "return true || "},
		{"replication/protocol/upload.go", "min(max(size, l.m.ChunkBytes/windowMinShare), l.m.UploadBytes)", "l.m.UploadBytes"}}},
	{name: "a full log writes before it frees", scenario: "TestADiskThatTheLogFilledMends", edits: []edit{
		{"storage/wal/wal.go", "if isFull(err) && l.position(", "if false && l.position("}}},
	{name: "a log does not open on a full disk", scenario: "TestNodesRestartOnDisksThatTheLogFilled", edits: []edit{
		{"storage/wal/open.go", "if isFull(err) {", "if false {"}}},
	{name: "a full log is emptied before it is flushed", scenario: "TestAFullDiskKeepsWhatIsNotFlushed", edits: []edit{
		{"storage/wal/wal.go", " && l.position(len(l.positions)).Compare(base) <= 0", ""}}},
	{name: "a message that is still arriving counts as silence", scenario: "TestAMessageThatIsSlowToArriveIsNotTakenForSilence", edits: []edit{
		{"replication/protocol/liveness.go", "extend(&m.leaderDeadline)", ""}}},
	{name: "a takeover's fetch has a limit on its whole length", scenario: "TestATakeoverFetchesOverASlowLink", edits: []edit{
		{"replication/protocol/liveness.go", "extend(&ls.attempt.deadline)", ""}}},
	{name: "a follower forwards more than comes back", scenario: "TestAFollowerForwardsNoMoreThanTheLeadersStreamCarriesBack", edits: []edit{
		{"replication/replica/forwarder.go", "r.forwardBytes = r.WindowBytes / forwardMinShare", ""}}},
	{name: "writes pile up in the stream to the leader", scenario: "TestWritesDoNotPileUpInASlowStreamToTheLeader", edits: []edit{
		{"replication/replica/forwarder.go", " && r.env.Queued(leader) < r.WindowBytes/queueShare", ""}}},

	{name: "the voters seal while the bucket is down", seed: 19, edits: []edit{
		{"replication/protocol/leaderless.go", "if !m.mayRequestSeals() {", "if false {"}}},
	{name: "a read passes for a check of the bucket", scenario: "TestALeaderThatStallsInAnOutageIsKept/refusing", edits: []edit{
		{"replication/protocol/bucketcheck.go", "|| m.checkPassed()", "|| m.checkPassed() || m.headReads.answered >= m.leaderless.since"}}},
	{name: "a check outlasts the leader's return", scenario: "TestACheckFromBeforeTheLeaderWasLastHeard", edits: []edit{
		{"replication/protocol/bucketcheck.go", "m.check = nil", ""}}},
	{name: "the check begins only once the leader is lost", scenario: "TestTheCheckHasPassedWhenTheLeaderTimeoutEnds", edits: []edit{
		{"replication/protocol/bucketcheck.go", " || m.now >= m.leaderDeadline-m.ProgressTimeout+m.lateAfter()", ""}}},
	{name: "a node goes by its own check alone", scenario: "TestOneVotersCheckServesForAll", edits: []edit{
		{"replication/protocol/bucketcheck.go", "p.status.CheckPassed", "false"}}},
	{name: "a broken stream waits for a check", scenario: "TestALeaderWhoseStreamsBreakIsReplacedWithoutACheck", edits: []edit{
		{"replication/protocol/directory.go", "m.skipCheck()", ""}}},
	{name: "a stream that breaks in a known outage passes for a death", scenario: "TestStreamsThatBreakInAKnownOutage", edits: []edit{
		{"replication/protocol/bucketcheck.go", " && m.storedSerial == m.record.Serial", ""}}},
	{name: "a stream that broke in a stall passes for a death", scenario: "TestFollowersThatStallInAnOutage", edits: []edit{
		{"replication/protocol/bucketcheck.go", " && m.mayPutHead()", ""}}},

	{name: "a renewal's reply waits behind the entries", scenario: "TestAFollowerThatIsFarBehindRenews", edits: []edit{
		{"replication/replica/proposer.go", "r.env.SendAhead(", "r.env.Send("}}},
	{name: "only a renewal's last copy can be answered", scenario: "TestARenewalIsAnsweredByTheReplyToItsFirstCopy", edits: []edit{
		{"replication/replica/forwarder.go", "c.serial == 0 || !renews(c.proposal)", "true"}}},

	{name: "a rolled-back head goes unnoticed", scenario: "TestNodesHaltWhileTheHeadIsLostAndGoOnWhenItIsBack", edits: []edit{
		{"format/head/mark.go", "if older || different || k.hasOtherHolder(h) {", "if false && (older || different) {"}}},
	{name: "a leader that wakes checks the head against its own memory alone", scenario: "TestAPausedLeaderDoesNotGoOnFromTheHeadThatItLastKnew", edits: []edit{
		{"replication/protocol/halt.go", "if m.mayPutHead() && ", "if "}}},
	{name: "a leader that stays cut off reads the records only once", scenario: "TestALeaderThatIsReplacedLongAfterItWasCutOff", edits: []edit{
		{"replication/protocol/halt.go", " && !m.isolated()", ""}}},
	{name: "a leader that stays cut off puts the head after an old read", scenario: "TestALeaderThatIsReplacedLongAfterItWasCutOff", edits: []edit{
		{"replication/protocol/lease.go", "m.now < m.headReads.arrived+m.headReadValidity()", "true"}}},
	{name: "a leader that was cut off checks the head against its own memory alone", scenario: "TestALeaderThatWasCutOffDoesNotGoOnFromTheHeadThatItLastKnew", edits: []edit{
		{"replication/protocol/lease.go", "l.m.now >= l.contactAt+l.m.ProgressTimeout", "false"}}},
	{name: "a put of the record that is under way swallows the next", scenario: "TestASuccessorsRecordTellsOfItsEpochAtOnce", edits: []edit{
		{"replication/protocol/directory.go", "min(m.refreshAt, m.now+max(m.BucketTimeout, m.now-m.changedAt))", "m.now + max(m.BucketTimeout, m.now-m.changedAt)"}}},
	{name: "a halted node tells an earlier leader nothing", scenario: "TestHaltedNodesDeposeALeaderThatWasCutOff", edits: []edit{
		{"replication/protocol/protocol.go", "ok && a.Epoch < m.epoch", "ok && a.Epoch < 0"}}},
	{name: "a takeover without voters drops its own log", scenario: "TestARollbackThatNobodyNoticesLosesNothingThatTheLogHolds", edits: []edit{
		{"replication/protocol/takeover.go", "own := m.log.last()", "if a.closedBy == byBucketOnly { a.target, a.have = m.head.Tip, m.head.Tip; return }; own := m.log.last()"}}},
	{name: "only the bucket can clear a stall", scenario: "TestALeaderThatKeepsStallingGoesOnFlushingToASlowBucket", edits: []edit{
		{"replication/protocol/lead.go", "l.clearStall()", ""}}},

	// Those of a cluster with one voter.
	{name: "the only voter reads without its lease", scenario: "TestTheOnlyVoterWakesToServeNothing", edits: []edit{
		{"replication/protocol/readindex.go", "len(set.voters) == 1 && ", "false && "}}},
	{name: "the only voter has an outage lease that its successor does not wait for", scenario: "TestTheOnlyVoterWakesToServeNothing", edits: []edit{
		{"replication/protocol/outagelease.go", " || n == 1 && !s.settings.TrustDisks", ""}}},
	{name: "a twin of the only voter does not wait for the lease", scenario: "TestATwinOfTheOnlyVoter", edits: []edit{
		{"replication/protocol/solevoter.go", "(m.head.TrustDisks || m.leaseOver())", "true"}}},
	{name: "a lock on another machine proves an exit", scenario: "TestATwinOfTheOnlyVoter", edits: []edit{
		{"format/head/disk.go", "lock == h.HolderLock", "lock.File == h.HolderLock.File"}}},
	{name: "a lock proves an exit by default", scenario: "TestACloneOfTheHoldersMachine", edits: []edit{
		{"format/head/disk.go", "h.Replicas == 1 || h.TrustDisks", "true"}}},
	{name: "another node's lock proves an exit", scenario: "TestAnotherNodeWithALockLikeTheHolders", edits: []edit{
		{"format/head/disk.go", " && name == h.Holder.Name", ""}}},
	{name: "the only voter trusts a disk that was rolled back", scenario: "TestTheOnlyVoterWaitsOnADisk/has", edits: []edit{
		{"replication/protocol/takeover.go", " && !m.rolledBack()", ""}}},
	{name: "the only voter trusts a copy of its disk", scenario: "TestTheOnlyVoterWaitsOnADisk/is_a_copy", edits: []edit{
		{"replication/protocol/takeover.go", " && !m.copied()", ""}}},
	{name: "a restore hides that the only voter was rolled back", scenario: "TestTheOnlyVoterWaitsOnADisk/has", edits: []edit{
		{"replication/protocol/disk.go", " || m.keepsDiskAsItIs(&w)", ""}}},
	{name: "a learner takes over on the word of a restarted voter", scenario: "TestALearnerDoesNotTakeOver", edits: []edit{
		{"replication/protocol/solevoter.go", "r.from == m.Self && ", ""}}},
	{name: "the only voter steps down for its learners", scenario: "TestTheOnlyVoterKeepsLeading", edits: []edit{
		{"replication/protocol/stepdown.go", " || len(l.m.head.Voters) == 1", ""}}},

	// Those of large values, which no state holds.
	{name: "a decision goes ahead on a missing value", seed: 7, edits: []edit{
		{"kv/store/txn.go", "if operands.anyMissing {", "if operands.anyMissing && err != nil {"}}},
	{name: "values of one length are taken to be equal", seed: 12, edits: []edit{
		{"kv/store/txn.go", "equality && kv.Value.Len() != len(c.GetValue()) {", "equality && kv.Value.Len() == len(c.GetValue()) { return c.Result == pb.Compare_EQUAL, nil } else if equality {"}}},
	{name: "a loaded value is taken for its successor", seed: 774, edits: []edit{
		{"kv/store/values.go", "op := o.known[id]", "op := o.known[id]; for _, l := range o.Loaded { if string(l.Key) == string(kv.Key) { op.value = l.Value.Bytes() } }"}}},
	{name: "a missing value is sent as the verdict on a large write", seed: 7, edits: []edit{
		{"replication/replica/large.go", "result.Refusal == store.ValuesMissing:", "false:"}}},
	{name: "a chunk's name ignores what it omits", seed: 313, edits: []edit{
		{"storage/archive/names.go", "if c.Omitted != 0 {", "if false {"}}},
	{name: "only the newest snapshot is searched for a value", seed: 590, edits: []edit{
		{"storage/archive/values.go", "older = older[:n-1]", "older = nil"}}},
	{name: "the oldest retained revision is not searched for a value", scenario: "TestTheValueOfTheOldestRetainedRevision", edits: []edit{
		{"storage/archive/values.go", "s.missing(m.FirstRevision(), m.Tip.Revision)", "s.missing(m.FirstRevision()+1, m.Tip.Revision)"}}},
	{name: "a leader keeps every write that waits for a value", scenario: "TestALeaderHoldsFewOfTheWritesThatWait", edits: []edit{
		{"replication/replica/operands.go", "r.unloadedBytes-r.unloaded[last].heldBytes >= r.WindowBytes;", "false;"}}},
	{name: "a leader loads all values at once", scenario: "TestALeaderHoldsFewOfTheWritesThatWait", edits: []edit{
		{"replication/replica/operands.go", "r.operandBytes > 0 && ", "false && "}}},

	// And the bugs that the simulation has found, put back.
	{name: "a write waits for one value of a busy key after another", scenario: "TestAWriteThatNeedsTheValuesOfBusyKeys", edits: []edit{
		{"replication/replica/proposer.go", "r.withSuccessors(p.versions)", "p.versions"}}},
	{name: "a write that waits for a value is passed over for newer ones", scenario: "TestWritesThatWaitForValuesAreServedOldestFirst", edits: []edit{
		{"replication/replica/operands.go", "r.unloaded[i].since > p.since", "false"}}},
	{name: "a write that waits for a value counts as taking up the link", scenario: "TestAWriteThatWaitsForAValueHoldsUpNoOther", edits: []edit{
		{"replication/replica/operands.go", "r.reply(a.from, a.Request, Reply{Parked: true})", ""}}},
	{name: "key leases stand still while the backlog is full", scenario: "TestKeyLeasesAreRenewedAndExpireWhileTheBacklogIsFull", edits: []edit{
		{"replication/protocol/config.go", "return c.BacklogBytes / 8", "return 0"}}},
	{name: "a follower holds renewals back while the backlog is full", scenario: "TestKeyLeasesAreRenewedAndExpireWhileTheBacklogIsFull", edits: []edit{
		{"replication/replica/forwarder.go", "now >= r.urgentAt:", "now >= r.urgentAt && route.Accepting:"}}},
	{name: "a leader shows life only after its own leader timeout", scenario: "TestALeaderWithALongTimeoutIsNotDeposed", edits: []edit{
		{"replication/protocol/contact.go", "p.liveUntil-l.m.ProgressTimeout+l.m.showLifeInterval()", "p.liveUntil"}}},
	{name: "a leader without the bucket hands over only to a disk with room", scenario: "TestALeaderCutFromTheBucketHandsOverThoughEveryDiskIsFull", edits: []edit{
		{"replication/protocol/stepdown.go", "(l.healthy(p) || l.keepsUp(p))", "l.healthy(p)"}}},
	{name: "a released lease clears a leader that stalled", scenario: "TestALeaderThatWakesAfterReleasingItsLease", edits: []edit{
		{"replication/protocol/lease.go", "l.stallProbe != 0 && !l.stopped && ", "l.stallProbe != 0 && "}}},
	{name: "a follower that seals alone does not wait for the head", scenario: "TestOfTwoNodesAFollowerThatIsCutOff", edits: []edit{
		{"replication/protocol/contact.go", "max(ls.since, m.headSince)+m.showLifeTimeout()", "ls.since"}}},
	{name: "a dead process's request to step down counts for ever", scenario: "TestARequestToStepDownEnds", edits: []edit{
		{"replication/protocol/lead.go", "p.record.Against = 0", ""}}},
	{name: "a leader reads without its standby", scenario: "TestALeaderThatItsStandbyHasReplaced", edits: []edit{
		{"replication/protocol/readindex.go", " && l.confirmedByStandbys(r)", ""}}},
	{name: "a standby is in force only once its put is known to have landed", scenario: "TestAStandbyIsInForceBefore", edits: []edit{
		{"replication/protocol/standby.go", "p != nil && p.head.Standby != (head.Member{})", "p != nil && false"}}},
	{name: "a standby is out of force once a put without it is sent", scenario: "TestAnotherFollowerDoesNotConfirmReads", edits: []edit{
		{"replication/protocol/standby.go", "s != (head.Member{}) {", "s != (head.Member{}) && l.m.put == nil {"}}},
	{name: "a stall is cleared without the standby", scenario: "TestALeaderThatItsStandbyReplacedInAPause", edits: []edit{
		{"replication/protocol/lease.go", "l.leadershipConfirmed(&pendingRead{probe: l.stallProbe})", "l.confirmedBy(l.headVoters(), &pendingRead{probe: l.stallProbe})"}}},
	{name: "a restarted standby closes the epoch", scenario: "TestARestartedStandby", edits: []edit{
		{"replication/protocol/takeover.go", "r.from == h.Standby", "r.from.Name == h.Standby.Name"}}},
	{name: "an idle leader does not ask the bucket whether it still leads", scenario: "TestALeaderThatReachesEither", edits: []edit{
		{"replication/protocol/readindex.go", "l.confirmedAt = l.m.now", ""}}},
	{name: "a leader sets out to empty the voters on a lapsed lease", scenario: "TestReadsGoOnInAnOutageThoughNoDisk", edits: []edit{
		{"replication/protocol/voters.go", "if !l.leased() {", "if false {"}}},
	{name: "old news of a check counts", scenario: "TestNewsOfACheckFromBeforeTheLastFlush", edits: []edit{
		{"replication/protocol/bucketcheck.go", " && p.status.Last.Compare(m.head.Tip) >= 0", ""}}},
	{name: "an old request for a seal counts", scenario: "TestARequestForASealFromBeforeTheLastFlush", edits: []edit{
		{"replication/protocol/takeover.go", "s.Tip.Index >= m.head.Tip.Index", "true"}}},
	{name: "zones do not count in the choice of voters", scenario: "TestTheVotersStaySpread", edits: []edit{
		{"replication/protocol/zones.go", "inZone[best.zone]++", ""}}},
	{name: "a voter is never displaced", scenario: "TestLosingAZoneCosts", edits: []edit{
		{"replication/protocol/zones.go", " || l.m.now >= l.peerFor(process).probation.endsAt", ""}}},
	{name: "no probation", scenario: "TestANodeThatKeepsFailing", edits: []edit{
		{"replication/protocol/zones.go", "b.failedAt = l.m.now", ""}}},
	{name: "a zone that is cut off takes the votes at once", scenario: "TestAZoneThatIsCutOffWithAllTheVotes", edits: []edit{
		{"replication/protocol/stepdown.go", "justOutnumbered := ", "justOutnumbered := false && "}}},
	{name: "a zone that is cut off replaces its own leader", scenario: "TestALeaderWhoseZoneIsCutOff", edits: []edit{
		{"replication/protocol/stepdown.go", "l.asksToStepDown)].name", "l.asksToStepDown)].name[:0]"}}},
	{name: "a zone that is cut off keeps the votes", scenario: "TestAZoneThatIsCutOffWithAllTheVotes", edits: []edit{
		{"replication/protocol/stepdown.go", " && !l.mayHoldQuorum()", ""}}},
	{name: "entries are spilled before they are committed", scenario: "TestATakeoverKeepsASpilledTail/current", edits: []edit{
		{"replication/protocol/spill.go", "int(m.published-first)", "int(m.log.last().Index-first)"},
		{"replication/protocol/spill.go", "m.unspilledSize(m.published) < m.spillAfterBytes()", "m.unspilledSize(m.log.last().Index) == 0"}}},
	{name: "a log that has spilled the tip does not count in a takeover", scenario: "TestATakeoverKeepsASpilledTail/far", edits: []edit{
		{"replication/protocol/takeover.go", "m.holds(s.Tip)", "m.log.contains(s.Tip)"}}},
	{name: "a spilled chunk is not synced", scenario: "TestASpilledTailSurvivesABlackout", edits: []edit{
		{"storage/archive/spill.go", "err := f.Sync()", "err := error(nil)"}}},
	{name: "a follower that cannot spill goes on taking entries", scenario: "TestAFollowerThatCannotSpill", edits: []edit{
		{"replication/protocol/follow.go", "!m.spillStuck() && ", ""}}},
	{name: "the leader takes writes that no quorum can spill", scenario: "TestWritesAreRefusedWhileTheDisksHaveNoRoom", edits: []edit{
		{"replication/protocol/follow.go", "m.spill.failed", "false"}}},
	{name: "the spill is exempt from the backlog's limit though the bucket works", scenario: "TestWritesThatOutrunAWorkingBucketStillWait", edits: []edit{
		{"replication/protocol/flush.go", " + max(0, l.m.spill.size-l.excused)", ""}}},
	{name: "a record is written once", scenario: "TestARecordOverwrittenByALatePutIsRepaired", edits: []edit{
		{"replication/protocol/directory.go", "refresh := ", "refresh := false && "}}},
	{name: "any acknowledgement withdraws a request to step down", scenario: "TestALeaderThatCannotBeHeardGivesWay", edits: []edit{
		{"replication/protocol/follow.go", "if !m.lostLeader() {", "if true {"},
		{"replication/protocol/follow.go", " || m.lostLeader()", ""}}},
	{name: "a follower that has lost the leader speaks unasked", scenario: "TestAFollowerThatCannotHearDoesNotWinItsVoteBack", edits: []edit{
		{"replication/protocol/follow.go", " || m.lostLeader()", ""}}},
	{name: "a hung upload is waited for", scenario: "TestAHungUploadDoesNotStallFlushing", edits: []edit{
		{"replication/protocol/upload.go", "u.inFlight == 1 && oldest", "u.inFlight < 0"}}},
	{name: "the outage lease never ends", scenario: "TestAQuorumConfirmsWritesUntilTheOutageLeaseEnds", edits: []edit{
		{"replication/protocol/outagelease.go", "return s.settings.OutageLease", "return 10 * s.settings.OutageLease"}}},
	{name: "the outage lease covers uploads", seed: 35, edits: []edit{
		{"replication/protocol/flush.go", "return l.leased() && !l.stopped", "return l.mayCommit() && !l.stopped"},
		{"replication/protocol/lease.go", "l != nil && l.leased() && ", "l != nil && l.mayCommit() && "},
		{"replication/protocol/lease.go", "min(m.now+fenceLength, l.leaseEnd)", "m.now + fenceLength"}}},
	{name: "the outage lease covers reads in bucket mode", scenario: "TestAnOutageLeaseDoesNothingInBucketMode", edits: []edit{
		{"replication/protocol/readindex.go", "return l.leased()", "return l.m.now < l.leaseEnd+l.m.head.OutageLease"}}},
	{name: "the outage lease needs no quorum", scenario: "TestKeyLeasesStandStillInAnOutageWithoutAQuorum", edits: []edit{
		{"replication/protocol/outagelease.go", " && l.quorumActive()", ""}}},
	{name: "a shorter outage lease binds only once it is known to have landed", scenario: "TestAShorterOutageLeaseBindsWhileItsPutIsInDoubt", edits: []edit{
		{"replication/protocol/outagelease.go", "c != nil && c.inDoubt", "false"}}},
	{name: "one seal deposes a leader in an outage", scenario: "TestOneSealDoesNotDeposeALeaderInAnOutage", edits: []edit{
		{"replication/protocol/stepdown.go", " && !l.outlastsSeal()", ""}}},
	{name: "a restarted process inherits its node's vote", scenario: "TestAFollowerThatRestartsInAnOutageServes", edits: []edit{
		{"replication/protocol/lead.go", "p != nil && p.member == member", "p != nil"}}},
	{name: "a process that starts offline trusts the head without the records", scenario: "TestAProcessThatStartsOfflineReadsTheRecords", edits: []edit{
		{"replication/protocol/protocol.go", "m.stalledAt = m.now", ""}}},
	{name: "a successor's record waits for a put that hung in the outage", scenario: "TestAProcessThatStartsOfflineReadsTheRecords", edits: []edit{
		{"replication/protocol/directory.go", "if m.recording {", "if false {"}}},
	{name: "a named successor stays out", scenario: "TestALeaderThatGaveWayCanBeHandedTheLeaseAgain", edits: []edit{
		{"replication/protocol/leaderless.go", "m.ineligibleUntil = 0", ""}}},
	{name: "a dead successor is waited for", scenario: "TestNobodyWaitsForASuccessorThatIsDead", edits: []edit{
		{"replication/protocol/leaderless.go", "p != nil && !p.refused && (p.status.Eligible || !m.reportsLost(p))", "p != nil"}}},
}

func TestEachMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.edits) })
	}
}

func TestEachMutantIsCaught(t *testing.T) {
	if isShortRun() {
		t.Skip("it builds the simulation once for each mutant")
	}
	verdict := regexp.MustCompile(`(?m)_test\.go:\d+: ((seed \d+: )?at .*)$`)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			// The builds and searches fill the machine, so they give way to the other packages' tests.
			args := []string{"go", "test", "-vet=off", "-count=1", "-overlay", writeOverlay(t, m.edits), "."}
			if m.scenario != "" {
				args = append(args, "-run", m.scenario)
			} else {
				args = append(args, "-run", "TestSeeds", "-failures=1", fmt.Sprint("-first=", m.seed), fmt.Sprint("-seeds=", searchSeeds))
			}
			output, _ := exec.CommandContext(t.Context(), "nice", args...).CombinedOutput()
			caught := verdict.FindSubmatch(output)
			if caught == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", caught[1])
		})
	}
}

// writeOverlay returns the path of a file for go's -overlay flag.
func writeOverlay(t *testing.T, edits []edit) string {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("..", "..", "internal", e.file))
		must(err)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		must(err)
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times: bring this mutant up to date", e.file, e.old, n)
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		must(os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	path := filepath.Join(dir, "overlay.json")
	must(os.WriteFile(path, overlay, 0o600))
	return path
}
