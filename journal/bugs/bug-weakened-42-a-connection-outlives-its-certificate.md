# weakened-42: an open connection outlived its client's certificate

**Found by** a review of the manual's caveats.

**Cause.** Only a handshake looked at the dates. Open connections were checked again only when a file changed.

**Fix.** The loop that closes revoked connections each second also closes those whose every chain has an expired certificate, at a node and at a proxy.

**Cost.** A client that has renewed its certificate has its old connection broken once. It resumes its watches, and its writes of that moment have unknown outcomes. A stock client's quiet watch may have to list again, as after any broken connection.

**Test.** `TestAConnectionEndsWithItsCertificate` in internal/server/proxy failed before.
