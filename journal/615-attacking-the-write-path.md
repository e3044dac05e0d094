# 615: Attacking calls without goroutines, the key table, the hub's batches and the proxy's client

A reader who wrote none of [520](520-updates-off-the-tree.md) to [570](570-the-proxys-own-client.md) looked for wrong answers, lost or repeated writes and events, leaks and hangs. None was found.

## What was run

| attack | result |
|---|---|
| `TestCallsThatAreGivenUpAtAnyMomentTellTheTruthAndLeaveNothingHeld`: deadlines from 1 µs, cancellations and closed connections, at three real nodes and a proxy, while leaders are paused and stopped | With the race detector and four rounds of faults: 163,255 writes, of which 23,599 were confirmed, 8 refused, and 19,952 applied though given up. Each was applied once at most, and watched in order. No read was stale, and no node held anything afterwards. It catches a request that is decoded without being copied. |
| 600 writes with ids at f87f8f7, repeated after an upgrade: once after a kill of all nodes, and once from the bucket alone | Each repeat got its first revision, and none was applied. No test of the suite does this. |
| Twelve users lose their password, their account or their role amid puts, reads and renewals, at three real nodes and a proxy | No call that began afterwards was served. This was a test for one use. |
| `FuzzHeadersDecodeAsTheFramerWould`, 320,000 inputs | One harmless difference: after a bad pseudo-header ours skips the strings that no table keeps, so it may end the stream where the framer ends the connection. |
| `FuzzATransactionDecodesAsProtobufWould` and `FuzzFrames`, 700,000 and 530,000 inputs | Nothing. |
| All of internal/failover's tests that use the rig's own connection, over a `Channel` in place of gRPC's client | All passed. |
| The hub's random tests, six times with the race detector | All passed. |

Certificates, overload, memory under a held state and clients that never read were attacked only by reading.

## Noticed, and left

- The proxy ends a connection at the node's GOAWAY, and does not wait for its calls. They are repeated elsewhere, so this shows only when the last node stops.
- Reading a hot key in an old state undoes each later write to it in that generation: up to an eighth of the number of keys.

## The tests that were changed

| test | judgement |
|---|---|
| the simulation's `leaseEnd` | It had become the latest of any head in every world. That is laxer in form, though it differs only where a head is put back. It is now exact again in every world that cannot branch. |
| `replaceUnrecorded` | As strict: it waits one heartbeat less than the timeout, as before. "A winner serves before its record has landed" is still caught. |
| C3's kill test | Stricter: the same 250 ms, always at the worst moment. It is still marked, and so guards nothing yet. |
| `TestARestoreReadsHundredsOfSmallChunksSideBySide` | Stricter on the shipped archive (20 requests in a row, where a minute was 400), but narrower: it starts no node. The simulation's minute is unchanged, and a seed can still miss it. |
| `TestOnlyATricklesBandwidthProbeWaitsForItsAnswer` | It asserts another rule, as exactly: an answer after 128 KiB, or at once if a window is too small. |
| `TestEveryKeyTableAgreesWithAPlainTreeWhateverIsWrittenLater` | Stricter: branches, views, ranges and concurrent writers. It has twelve fixed seeds, where the old one drew new cases for each run. |
| the mistake "a crowded line is served in order" | The same mistake: one function now serves both places. |
| the others under internal/ | They follow new signatures or sizes, or add cases. No limit was loosened. |
