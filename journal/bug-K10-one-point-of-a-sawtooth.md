# K10: a test judged one point of a sawtooth

**How it showed.** `TestUnderRetentionTheBucketLevelsOff` failed on a starved machine: "of 41144628 bytes put, the bucket still holds 22709129". It also failed
when a starved watcher fell behind the retention of one second, and was rightly told of a compaction.

**Cause.** The test's. The bucket saws between 9 and 27 MB whatever has been put, and the limit was half of what the machine managed to put.

**Fix.** The run lasts 60 s and keeps 4 s. The lowest sample of its last third must be under a third of what was put. On a sound machine that is about 28 MB, as the old
limit was, after half as many writes again. The limit on the head now holds for ten samples, and not one.

**Cost.** 20 s more in package `bench`.

**Attacked.** With deletion turned off the test fails: the bucket held at least 67 MB, against a limit of 28. A sound run's lowest sample was 14 MB. So it notices a leak of about a fifth of what is put,
where the old one noticed anything from a fiftieth to two fifths, by the phase of its one sample.
