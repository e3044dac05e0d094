# moving-H3: a record in the bucket was sent root's password and the data

**Found by** an independent test of imports and encryption. With an encrypted cluster, TLS and users, one more record under `nodes/` named an `http://` listener. The live import sent it root's password, keys and values.

**Cause.** The import dialled every record's `client_url`, and records were not authenticated. etcd's client also drops TLS if its first endpoint is `http://`. Member lists had the same address for a voter that a node had not met.

**Fix.** A node signs its record's addresses with the cluster's key. The import and the member list use no others. An old signed record can be put back, so an import that uses TLS also dials only `https://` nodes.
A flag that names the nodes was weighed. It would have broken every encrypted import, and left the member list as it was.

**Other uses of a record.** A peer's address needs no signature, since a peer proves the key in each connection. `cairn status` has no key, and sends nothing but a request for the report. Settings, sizes and marks can only stop a cluster or cost it history, as deleting objects can.

**The same mistake.** A restored cluster dialled the URL in its ledger of revisions, with its credentials for the store. With encryption it refuses any `endpoint` there but its own bucket's, and treats that ledger as out of reach.
A signature would have had to be renewed at each change of key, and earlier ledgers have none.

**Cost.** An encrypted cluster that was restored from another endpoint keeps apart from its source only by chance. One optional field, which earlier builds ignore. An encrypted import needs nodes of this build. After a change of key it may wait for their records, which are signed anew each minute. A voter that has been down since before the upgrade is not listed by nodes that never met it.

**Tests.** `TestWithEncryptionTheBucketChoosesNeitherTheNodesNorTheirScheme`, `TestAnEncryptedClusterListsNoAddressThatOnlyTheBucketVouchesFor`, `TestTheLedgerSendsAnEncryptedClustersCredentialsToNoOtherEndpoint`.
