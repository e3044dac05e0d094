# known-J17: a small node may not fit its memory

**Not reproduced,** which does not show that it is sound. No test is kept, since none failed. **Found by** arithmetic, in [J0](bug-J0-cases-known-from-reading.md).

| what was run | peak |
|---|---|
| Three nodes of 256 MiB, 200 callers with values of up to 1 MiB for 20 s, and four watchers with `prev_kv` at each | 231 MiB |
| The same with 60,000 keys stored, and 16 watchers at each | 233 MiB |
| An independent test: a full store of 256 MiB, and 900 callers with small values | 167 MiB |
| The same test: eight deletions of 150,000 keys, each with a stalled watcher, on 512 MiB | 423 MiB |

The first two had four busy cores, and made under 200 puts a second. A large node that refills during a replay was not run, nor stalled watchers at several addresses.
