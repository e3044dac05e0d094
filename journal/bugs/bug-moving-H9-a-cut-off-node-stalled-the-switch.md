# moving-H9: one node that was cut off stalled the switch

**Found by** an independent test of imports and encryption. With one node or one member of etcd cut off from its peers, the comparison took 7 s for each 1,024 keys.

**Cause.** Reads go to all endpoints in turn, and the one that lacked the revision held each until a timeout.

**Fix.** Every read demands a leader. A member without one refuses at once, and etcd's client goes on to the next. 20,000 keys then switched in 1 s, with either kind cut off.
A learner's refusal no longer passes for etcd's answer about alarms.

**Cost.** None.

**Test.** `TestNoReadWaitsForAMemberThatIsCutOff`.
