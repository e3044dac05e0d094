# A failure keeps its evidence

**Problem.** CI refused work twice, and both times the cause could not be read afterwards. Only the end of a run's output is sure to be kept.
It repeated the first ten lines of the first failed test, cut at 400 columns. Those are usually a story's steps, and not its assertion.
The nodes' logs went to the temporary directory under a random name, and the next run deleted `bin/ci/logs`. A node that hung left no stacks.

**Options.**

| | |
|---|---|
| Pick out the lines of `t.Error` and `t.Fatal`. | Go 1.26's test2json does not tell them from those of `t.Log`. Reading the source line of each would be a guess, and wrong for helpers. |
| `t.ArtifactDir` | It keeps a directory for every test or for none, and by hand only with `-artifacts`. |
| Mark what is quoted from a log, and repeat all the rest. | Chosen. A test's own words are few. |

**What is kept now.**

- The run ends with the own words of every failed test and subtest, up to 200 lines each, with both ends if there are more.
- `bin/failed/TIME` has the whole output, the nodes' logs and a story's record. No run deletes it.
- A failed test ends its nodes with SIGQUIT, so each log ends with every goroutine's stack.
- The processes of test/compat keep their whole logs too, by the same function.

`TestOnlyAVerdictOrAnExpectedSkipPasses` has an assertion behind fifty steps and before a quoted log, and requires it in the last lines. It also requires the log to outlast ten more runs.

**`-starve`** books two cores for each that there is, also for the tests that otherwise get a quiet turn, and leaves them the real disk. Those are the conditions that showed the bugs of pages 966 and 986.
It is not part of CI, since it also fails tests that only run out of their two minutes.
