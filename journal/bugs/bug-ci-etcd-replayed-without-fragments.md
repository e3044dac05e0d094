# ci: etcd replayed a large revision without fragments

**Found by** a run of the checks on a very busy machine. `TestEdgesAreAsDocumented` got one message from etcd, where it expects fragments. Cairn's answer was right.

**Cause,** from reading etcd's code. It starts a watch, and only then notes that the watch wants fragments. A replay can come in between.

**Fix.** The test asks both servers for a live revision, after the watch has been created. It still requires fragments in Cairn's replay too.
