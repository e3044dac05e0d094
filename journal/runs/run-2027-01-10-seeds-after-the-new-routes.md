# Fresh seeds after the new routes, and a second reading of the tests that changed

## The seeds

Each search ran about the same number of seeds, in batches of 100, and not its usual share. **No seed lost a write or gave a wrong answer.** Eight failed a rule about progress.

| build | searches | first seed | seeds of each | seeds | failed |
|---|---|---|---|---|---|
| f3e70200 | thirteen | 3100000000 | 4,200 to 4,500 | 56,700 | 3 |
| f3e70200, with the changes of 1f624120 | `TestLaggardSeeds` | 3200000000 | 3,200 | 3,200 | 0 |
| 1f624120 | those fourteen | 3300000000 | 3,000 to 3,300 | 44,100 | 2 |
| 9a75f8f5, whose protocol is the final one | all fifteen | 3400000000 | 9,200 to 9,400 | 139,600 | 3 |

That is not 50,000 seeds of any one search. c7158a91 was taken back.
CI's own seeds of all fifteen searches pass on c919b97c and on a1b7cde9. On c7158a91 eleven pass, and those of succession, trusted disks, unclaimed heirs and zones were stopped before their verdicts.

| search and seed | what failed | on a747acb9 | since |
|---|---|---|---|
| `TestGuestSeeds`, 3100003011 | Two nodes never caught up with the backlog. | fails | [Mended](../bugs/bug-seeds-8-a-copy-that-did-not-gain.md). |
| `TestOutageSeeds`, 3100001257 | A learner did not serve in an outage. | fails | [Open](../bugs/bug-seeds-9-a-gap-as-an-outage-begins.md). |
| `TestOutageSeeds`, 3100000928 | A restore took over a minute. | takes another course | [Known, and open](../bugs/bug-seeds-4-two-stalls-in-60000-seeds.md#later-seeds). |
| `TestGuestSeeds`, 3300001083 | The same. | not run | The same. |
| `TestCutSeeds`, 3300002351 | The smaller side of a cut won first. | fails | The same page. |
| `TestOutageSeeds`, 3400000802 and 3400005122 | A restore took over 30 s. | not run | The same page. |
| `TestLightSeeds`, 3400005530 | No write was confirmed for 5 s. | not run | Open, and not traced. |

Seed 2710049967 of `TestSeeds` fails on a747acb9, and passes since [22d597c3](../bugs/bug-stories-4-petitions-that-come-and-go.md).
Three marked seeds do not show their bugs on 1f624120, though nobody has mended those: 990026337, 1400100206 and 1509000556. So `-known` fails for them until new seeds are found.

On a busy machine, 50,000 seeds cost so many core-minutes:

| search | | search | |
|---|---|---|---|
| `TestPutBackSeeds` | 44 | `TestLaggardSeeds` | 139 |
| `TestAloneSeeds` | 49 | `TestOutageSeeds` | 140 |
| `TestSuccessionSeeds` | 87 | `TestZonedSeeds` | 143 |
| `TestSeedsWithCheckpoints` | 114 | `TestLayeredSeeds` | 192 |
| `TestTrustedDiskSeeds` | 120 | `TestGuestSeeds` | 199 |
| `TestUnclaimedHeirSeeds` | 124 | `TestCutSeeds` | 219 |
| `TestSeeds` | 131 | `TestLightSeeds` | 229 |

## The tests that changed

A reader who wrote none of them read every change to an existing test from a747acb9 to a1b7cde9. A second one read the two commits that came of this, b908afdb and 1f624120, and found them as strict.

| commit | what changed | verdict |
|---|---|---|
| 85311f61 | Turns may cost a contested key a quarter of its writes, where it was a tenth. | **Weaker.** The code failed the old test in 313 runs of 1,000, and a747acb9 in none. c919b97c mends the code, and the limit is back. |
| 85311f61 | The test of a stampede looks after three round trips, where it was five. | **Weaker.** It now looks at both. After five, 30 losers have been told, where it was 8: the patience is shorter by design. |
| c919b97c | The test of two attempts each has twenty keys, where it had one. | As strict as v0.5.0. A lone key's bound is that release's 8 attempts again. |
| 6c8ddb73, c0f89467 | The set-up of three stories. | **Two were weaker,** and are [mended](../bugs/bug-five-stories-fail-on-other-seeds.md#the-second-reading). |
| 4bfc7090 | Eleven planted mistakes follow their lines to new files. | As strict. |
| 33b61e7c | The simulation's network can share links. | The same for every story that does not ask for that. |
| 937b0a90, ad2805a8, 78dffa93 | Four tests lost their marks. | Their checks are unchanged. |
| 67d942cb | A deputy's pause is `sendTimeout`. | The same 3 s. |
| 961f4b19, c1109b9e, and the rest of these | Names and arguments. | As strict. |
