# F121: A deposed leader's uploads kept their memory

**Found by** seed 74160279 of the simulation, one of 200,000. It was not seen with real processes.

**How it showed.** A leader's uploads hung in an outage. It stepped down, won again 0.3 s later, and sent the same entries anew. It then held 6% more than its limits allow. Nothing was lost or wrong.

**Cause.** Each epoch's uploads are bounded, but those of an epoch that had ended ran on until they failed.

**Fix.** A leader cancels them as it steps down. No head would have named them, and a put that is cancelled may land or not, like one of a process that dies. No rule of the protocol changes.

**Test.** `TestADeposedLeaderLetsGoOfTheChunksThatHang` in test/sim failed before, and has a planted mistake. The seed passes.

**Cost.** Such a chunk might have landed, and have served a `cairn recover` after the loss of every disk that had its entries.

**Attacked** at 6b0235e, with real processes, under load and with a slow bucket that failed 1% of requests. Leaders were moved, paused, stopped, and kept waiting by the bucket: 28 takeovers with three voters, and 14 with none.
Every node had all 20,937 and 965 confirmed writes. So had a new node after a clean stop and the loss of every disk, and `cairn verify` passed. Memory was not measured.
A first run without voters was not checked: a paused node died as the tester's shell ended, probably of its hang-up signal.
