# Fresh seeds after relays, thin entries and overrides

2027-01-10. These ran on 100aa4ba, from seed 1300000000. None failed.

    go test ./test/sim -run '^Test[A-Za-z]*Seeds' -first 1300000000 -seeds 32000 -failures 10

| searches | `-seeds` |
|---|---|
| `TestSeeds`, and those of light nodes, put-back heads, outages, succession, trusted disks and unclaimed heirs | 32,000, of which all but the first take their usual share |
| those of single nodes, checkpoints, cuts, guests and layers | 40,000, likewise |
| `TestZonedSeeds` | It was stopped before its verdict. |

Followers that upload chunks, the handover from a starved leader, the loop and limits on tenants are outside the simulation.
