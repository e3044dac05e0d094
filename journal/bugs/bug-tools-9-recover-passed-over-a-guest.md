# tools-9: `cairn recover` passed over a guest that held confirmed writes

**Found by** an independent test of the operator's tools. A learner stopped cleanly, came back as a guest in an outage, and outlived the voters. A recovery kept 0 of its 30 writes, and did not name it.

**Cause.** A guest writes no record, so its last one still said that it had left.

**Fix.** A record says whether the node has a pass. Such a node is not accounted for by having left, unless every node has.

**Weighed.** To delete the pass on leaving. In an outage nobody knows whether the record will land, so every clean restart in one would have lost its guest.

**Cost.** With `--succession`, a recovery asks for nodes that were retired long ago, until their records are deleted. A record has the optional field `has_pass`.

**Test.** A case of `TestARecoveryNamesEveryNodeThatHasSavedNoCurrentLog` in internal/tool/recovery.
