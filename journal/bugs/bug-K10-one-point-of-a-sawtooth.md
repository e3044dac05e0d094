# K10: a test judged one point of a sawtooth

**How it showed.** `TestUnderRetentionTheBucketLevelsOff` failed on a starved machine: "of 41144628 bytes put, the bucket still holds 22709129". It also failed
when a starved watcher fell behind the retention of one second, and was rightly told of a compaction.

**Cause.** The test's. The bucket saws between 9 and 27 MB whatever has been put, and the limit was half of what the machine managed to put.

**An attempt that failed.** We kept the benchmark's open loop, with 4 s of retention, and judged the lowest sample of the last third. That failed without deletion, as it should. But at a load of 130 it
failed twice more: compare-and-sets piled up on 601 keys, the generator fell thousands of writes behind, and a watcher was rightly compacted.

**Fix.** The test is now in test/e2e, with the original flags and a closed loop. It makes 16,000 writes, at most 400 a second, and each round waits for a watcher that checks every revision. With deletion turned
off the bucket reaches 55 MB, as much as the old test put on a sound machine, and the test fails. The lowest sample of the last third must be under 24 MB, where the old limit on the last sample was 27 to 30. It was 16 and
17 MB in two runs. The limit on the head holds for all of those samples. Package `bench` keeps a short run of its command.

**Cost.** None.

**Attacked.** Read by a second reader. The lowest sample is a kinder measure than the last, but its limit is lower. By the figures above, a leak of about a fifth of what is put should still fail it.
The watcher checks each revision beside compaction, where the old test had the benchmark audit many watchers and every key.
