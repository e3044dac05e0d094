# reports-U8: `cairn check` passed a rule that deletes the cluster

**Found by** an independent test against other projects' bug reports, on 7e9f140d. Beside the manual's lifecycle rule was one that expires every current object after a day. The check said "ok" of the rules, and exited with 0.

**Cause.** It read the rules only to see that old versions expire, and only on a bucket with versioning.

**Fix.** It reads them on every S3 bucket. It fails, naming the rule, if an enabled one reaches any object under the prefix and expires current objects by age or date, or moves them to a class that a get cannot read.
A rule for a folder under the prefix, or for some sizes, counts. One for a tag does not, since Cairn sets none.

Where the rules cannot be read, it prints "not checked". Failing there was considered and rejected: the manual's own policy for nodes lacks that right, and the check is meant to run where the nodes will. The rules of GCS and Azure need other rights and APIs, and are not read.

**Test.** `TestARuleThatWouldTakeAwayCurrentObjectsFailsTheCheck`; each of its three harmful rules passed a whole check before the fix. **Cost:** one more request.
