# stress-X4: requests that a flag allowed took a node past its memory, and moved the lead (open in part)

**Found by** an independent test of the system at its limits, with real processes.

**How it showed.** Nodes of 512 MiB with `--max-request-bytes 32MiB` reached 899 MiB, and changed leaders up to thirteen times.

**Cause.** A node holds about ten copies of an entry. Deletions were bounded by a 32nd of the memory for that reason, and puts were not.

**Fix.** A node refuses to start if the flag is over a 32nd of its memory. At that bound, nodes of 512 MiB peaked at 435 MiB, and nodes of 1 GiB at 1,005.

**Options and wrong guesses.** To lower the limit in silence would refuse requests that the operator has allowed, and only once they came.

**What is left.** The takeovers, which are known issue 81. Values of 16 MB caused none. Values of 32 MB caused eight at 1 GiB on crowded cores, and none at 2 GiB on quieter ones, in one run each. Why the leader falls silent was not traced, and no fix was tried.

**Tests.** `TestARequestLimitThatTheMemoryCannotBearIsRefused` in internal/node. The check is new, so the script is what failed before.

**Cost.** Such a node does not start until one of the flags is changed.
