# Two leads from the drills: root's objects, and a halted node during an import

**Found by** an independent test of the operator's tools, by reading. Each is shown by a package test.

| case | cause | fix | test |
|---|---|---|---|
| A restore or a recovery that root ran on a `file://` bucket left objects that the node's user could not read. | Objects are made with mode 0600, for whoever puts them. | Root gives each file and directory to the owner of the bucket's directory, before it is in place. | `TestWhatRootPutsBelongsToTheBucketsOwner` |
| A halted node saved a snapshot during a live import. Its keys named leases that the file lacked, and would never expire. | A halted node admits that call past the check for an import. | It refuses if its whole log lacks the switch. All that such a log has came from etcd. | `TestAHaltedNodeSavesNoKeysWhoseLeasesAreStillEtcds` |
