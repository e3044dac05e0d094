# D12: a liveness probe moved a proxy to another cluster

**Found by** a reading of the manual for caveats under default settings.

**How it showed.** A proxy's `/livez` failed once its endpoints led to another cluster. The probe restarted it, and it then served that cluster to all its callers.

**Cause.** A proxy keeps to one cluster only for the life of its process, and the probe asked for a new process.

**Fix.** `/livez` no longer fails for that. `/readyz` and `/health` do, and `/readyz` says why.

**Options and wrong guesses.** To fail `/livez` only under `--cluster-id` would restart a proxy to no effect. A proxy has no disk on which to remember its cluster.

**What is left.** A proxy that restarts for another reason chooses its cluster afresh, unless `--cluster-id` names it, as the manifest for kubeadm does.

**Tests.** `TestAProxyWhoseEndpointsLeadToAnotherClusterIsUnreadyButLive` in internal/server/proxy replaces `TestAProxyIsNotLiveOnlyWhileItsEndpointsLeadToAnotherCluster`, which required the opposite.

**Cost.** After a restore the operator restarts the proxies, as the steps already said.
