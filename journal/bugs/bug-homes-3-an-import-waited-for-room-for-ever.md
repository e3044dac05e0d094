# homes-3: `cairn import --follow` waited for ever for room

**Found by** an independent test of small nodes. At 256 MiB, a revision that deleted 40 MB of keys was sent again each second, with "no room".

**Cause.** A node gives one command at most half of `--max-inflight-bytes`. It answered one that could never fit as it does one that must wait its turn.

**Fix.** It counts the whole command. If that can never fit, its error is final, and names the flags. Once the nodes are larger the import goes on from there.

**What failed.** To judge only the pieces that had found room: under a low limit those that have arrived and are unread use it up first, so the count never got that far.

**Weighed.** To let the command overdraw. A node holds several copies of an entry, so it could go past its memory.

**Test.** `TestAMoveEndsAtARevisionForWhichTheNodesCanNeverHaveRoom` in test/compat/migration.
