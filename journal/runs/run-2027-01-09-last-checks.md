# The last checks of the fixes since 13136ef0

An independent tester ran these on ff6e26d2, on a busy machine. Two small changes to the product came later: [rejoin-1's fix](../bugs/bug-rejoin-1-a-halted-node-that-lagged-panicked.md), and fewer past policies.

| run | seed | result |
|---|---|---|
| `promises run --secure --proxy 2`, with ten faults | 9111 | passed |
| the plans `zones` and `strain` | 9104, 9107 | passed |
| the plan `upgrade` | 9109 | Two runs passed, and *crash* **failed** its rule `restore`. |
| the plans `short` and `more` | 9101, 9102 | No verdict: they were cut off after three and two runs, which had passed. |
| `disasters`, `succession`, `guests`, `encryption`, `fast`, and the three failures at full size | | not run |
| test/power-cuts | 9120 | passed |

In *crash*, a read-only node denied a user in the new words that the changelog names. The checker takes only etcd's exact words for a denial, so it could not finish reading that node. The checker is unchanged, so that run still fails.

| seeds of the simulation | commit | result |
|---|---|---|
| 100,000 from 730000001 | 83a6e16b | Two failed: rejoin-1, and [seeds-1](../bugs/bug-seeds-1-two-seeds-that-fail.md). |
| 150,000 from 740000001 | 215e51f9 | One failed: seeds-2. |
