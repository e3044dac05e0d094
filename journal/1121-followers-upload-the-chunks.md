# Followers upload the chunks

Decision: above two whole chunks a second, the leader's full followers build and upload them in turn. 2027-01-10.

## The problem

At the target on [nine machines](1120-the-whole-target-on-nine-machines.md) the leader's machine was 15% idle, and the other voters' 70%. Building chunks was 28% of the leader's processor time, and sending them a quarter of its bytes.
Of those 28, 13 unpack each value and the one that it replaced, 2 find their difference, and 6 compress the differences.

| option | |
|---|---|
| Leave out the previous values when busy | It saves about 22, but a watcher with `prev_kv` that replays would need a request to the bucket for each event. |
| Make the difference where the value is packed | That node seldom has the previous value, and the difference would then travel in every log. |
| A follower builds, and the leader puts | The object crosses between zones, which is billed, and the leader still sends it. |
| **A follower builds and puts** | Chosen. Every full node holds the same records, and mostly the same previous values. |

None of the first three was built.

## What could go wrong

| | what prevents it |
|---|---|
| The follower's `--bucket` names a copy | The leader reads the footer from its own bucket before a head names the chunk. It needs that for the index anyway. |
| A late put replaces an object with other bytes | A name has the epoch, the last entry's checksum, and a hash of the previous values that were left out. The rest depends on the build, the kind of processor, the size of blocks and the key. A follower refuses unless all four are the leader's. Keys differ only in the ciphertext, and not in any offset. |
| A deposed leader has a put made | It asks only under its permit. The follower checks, in the put's guard, that it still hears that leader and read the order under 3 s ago. An order that lay in a socket while its follower was paused can still be filled, like a put that the network delayed. No head names that chunk. |
| A slow follower holds up the bucket | An order ends after 3 s, or as soon as its follower is silent. A chunk's second attempt is always the leader's. |

## What it gave

These are runs 2 and 3 of that page, at 30,000 writes a second on the same machines. In the first, a fault kept every chunk with the leader. It also had lists and a slightly earlier build, so the gain is not this change's alone.

| | by the leader | by its followers |
|---|---|---|
| the leader's cores; its machine's idle time | 4.4; 15% | 3.0; 37% |
| the leader sends, MB a second | 292 | 194 |
| a sync of its log, ms | 3.8 | 1.4 |
| each other voter's cores | 1.7 and 2.2 | 2.3 and 2.6 |

The work is moved and not saved, so nodes that share one machine gain nothing. Each such chunk costs one more get. The fleet's load is below the threshold.

## Wrong guesses

- The rota was given `Elapsed`, which is the age of the present step and not the time. So the first rest never ended. Its own tests have their own clock, and passed. The test with real nodes now checks that a leader stops being busy.
- One failure began a rest of 20 s. But the emulator fails one request in a hundred, and orders fail in every takeover, when the new leader needs the help most. It now takes three in a row, and rests begin at 1 s.
- **The fleet's bytes to the bucket had not risen.** A run of 8 s had shown 27 MB a second against v0.4.0's 15, but it saw only the snapshots that follow the loading. Over 300 s, in one run of each, they are 7.1 and 9.8, in 2.7 puts.

      go run ./bench fleet --list-after 0 --compact-every 0 --duration 300s --warm-up 2s --tasks 6 --audience 0.01
