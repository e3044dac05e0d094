# known-N44: bugs stood as limits, and pages disagreed

**Found by** an independent reading of the documents and their history.

**How it showed.** Ten promises had gained a limit after a bug or a failed run. The README said that only one known bug loses a write. Twenty-eight pairs of pages disagreed.

**Cause.** A case that had no fix was written down where it applied, and not among the known issues. Nothing compared the pages.

**Fix.** Each such case has a marked test and a line in the known issues and the README. In the list of promises, the limits of 3, 33, 67, 95, 112 and 119 that described bugs are gone, and each promise names its known issues.
Where the code keeps the stronger of two statements, both pages now make that one: `Observe` goes on from its last response, a write that was applied is an `UnknownError` to package `client`, and with encryption the bucket's writers are not trusted.

**Left.** Promises 23, 31, 49, 68 and 75 keep limits that are the price of a design, each with its reason on its page. Promise 27's list of limits now has the one that only its guide gave: a copy whose reads are gone is told its revision.

**Test.** test/house checks that marked tests and known issues match, and that links lead somewhere. Nothing checks that two pages agree.

**Two tests that expected a fault are gone.** A second reader found the first one's replacement as strict. Two of the second one's eight cases no longer ran on etcd, and do so again.

| test | what checks its claim |
|---|---|
| `TestAWriteIsLostIfItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory` | `TestAWriteSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory`, which is marked as J14. |
| `TestPythonClientsAreToldTheSameByEtcdAndCairn` | The marked tests of F91, F92 and F100. They run on etcd too. |

**A second reading of the promises** found two old bugs that had been written into limits: the rest of F93 in promise 5, and weakened-a20 in promise 27. Both promises have their words back.
Three fixes cost part of a promise, and stand among the exceptions: N16's (34), stress-T1's (86) and that of the copied pass (125). The same reading found nine refusals that had no step in the changelog.
