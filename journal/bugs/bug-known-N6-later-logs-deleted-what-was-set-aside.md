# known-N6: Later logs deleted what was set aside

**Found by** reading, and shown by an independent test of outages: sixteen crashes of a leader deleted the only copy of 300 writes that a recovery had given up.

**Cause.** `set-aside/` kept the newest 16, whatever they held.

**Fix.** The limit is gone. A node cannot tell which of them matter, so only the operator deletes them.

**Cost.** Each crash of a leader under load may leave about a second of writes on its disk for good.

**Test.** `TestNothingThatWasSetAsideIsDeleted` in internal/node.
