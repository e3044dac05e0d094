# reports-U3: A follower showed a quota and an alarm that were not in force

**Found by** an independent test of the reports, with nodes whose `--quota-backend-bytes` differed.

**Cause.** Only the leader's quota is enforced, but each node worked it out from its own flag.

**Fix.** A node's record has its flag, as `quota_bytes`, and a follower goes by its leader's. Earlier releases ignore the field. Under a leader of such a release, or with no leader, a node shows its own flag as before.
To enforce the lowest flag of any voter would also make all agree, but one node's flag could then stop the writes.

**Test.** `TestEveryNodeShowsTheLeadersQuotaWhateverItsOwnFlag`.
