# known-J22: a slow reader, a guesser or a greeting may hold others up

**Not reproduced,** which does not show that it is sound. No test is kept, since none failed. **Found by** reading, in [J0](bug-J0-cases-known-from-reading.md).

**What was run.** A node of 512 MiB had 200 watchers of one key, each on a connection that read 16 KiB a second. Thirty values of 1 MiB were put. Another watcher at the same address had them all within 30 s. Its delay was not measured.

A guesser behind a proxy, and whole TLS greetings at the peers' port, were not run.
