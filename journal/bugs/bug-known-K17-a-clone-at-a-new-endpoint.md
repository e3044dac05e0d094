# known-K17: Nodes that had crashed served a clone at a new endpoint

It was left open by [known-X10](bug-known-X10-an-exact-clone.md). This page also has K114, K115 and K116.

**Who found it.** An earlier test of `cairn adopt`. A later reading of the open losses saw that X10's argument did not hold.

**How it showed.** Nodes crashed, and were started at the endpoint of a clone of the store, or of a replica that had fallen behind (K115). They served it.

**Cause.** After a crash nobody is left to admit a new endpoint, so a node whose disk may be needed admitted itself. X10 held that it cannot tell this from a store that has only lost its address. But in one case the old endpoint still answers, and the node never asked.

**Fix** (`node/address.go`). The data directory keeps the URL of the last start, with the endpoint that the environment may have supplied. Before a node admits itself, it reads the head there. If that is this cluster's, it writes a random object at the new
endpoint and looks for it at the old. If it is not there, the node waits as at any unknown endpoint, for as long as the process lives. It only reads at the old address, and that came from the operator, so X10's objection to addresses from the bucket does not apply.

**Tests.** `TestNodesThatHaveCrashedDoNotServeACloneAtANewEndpoint` in test/recovery, which was marked, passes beside `TestNodesWhoseStoreHasLostItsAddressGoOnAtANewOneWithoutAnOperator`.

**Cost.** A small file, synced when the URL changes. After a crash, a start at a new endpoint waits up to 5 s for an old one that is silent.

**Still open,** as known issue 17.

- The original cannot be reached, or refuses the credentials that the node now has, or the directory was last used by an earlier release. An Azure account that comes from the environment is not remembered.
- K114, a clone that was taken before any node had led. Its nodes have empty disks, so they have no old address. Refusing every endpoint but that of `cairn init` would stop each cluster that is made from an operator's laptop and run by a private endpoint, which the manual allows.
  Asking at the endpoints that the identity lists would let whoever writes the bucket choose where credentials are sent. Neither was built.
- K116 has no new endpoint and no old one to ask: a copy without an identity, one under a mount point, or a cloned machine.
