# clients-E10: npm's put was told "refused, not applied", and was applied

**Found by** an independent test of the clients, with real processes.

**How it showed.** A node lost its bucket. The put entered the log and timed out, npm's etcd3 repeated it in silence, and the caller saw only the refusal of the last repeat. The first attempt committed later.

**Cause.** Without an id a repeat has the same bytes as a first attempt. A node allowed for that only in the Go client's grants and revocations, and only in `submit`. The proxy and the checks before `submit` did not.

**Fix.** Every error of a write leaves a node or a proxy through `workarounds.ForWholeCall`, which replaces `mayBeRepeat`. To npm's client it says that the outcome is unknown, with the code and the words that the client
goes by. A write that timed out gets the code `DataLoss`, since the client repeats on every other code that stands for neither a refusal nor success. Its repeat would be applied twice, or be told that its compare had failed.

**Turned down.** To tell every caller without an id that the outcome is unknown. The Go client and both of Python's send a put once, so the refusal is true of their call, and Go programs match `no leader` and `too many requests` exactly.

**Cost.** npm's client no longer tries a timed-out write again by itself, and its callers cannot rely on any refusal.

**Tests.** In internal/server/proxy, at a node and through a proxy: `TestNoCallThatAClientRepeatsInSilenceIsToldThatItWasNotApplied`, `TestNpmIsNotInvitedToRepeatAWriteWhoseOutcomeIsUnknown` and
`TestNpmKeepsTheCodeAndTheWordsOfAVerdictThatMayFollowAnAttemptThatWorked`. All failed before. The first script passes with the real client.

**Still open: a repeat that gets a response.** The client also repeats when its connection breaks. Take two runs. In both, a create-if-missing is applied, its connection breaks, and the same bytes arrive on a new one.
In the first they are that call's repeat, and "your compare failed" is false of the call. In the second they are another process's call, and it is the only true answer. The node sees the same in both, as etcd does.
To answer "unknown" to both would leave that client no failed compare, and so no lock. `TestNpmIsNotToldThatItsCompareFailedAfterALostAnswer` is marked.

**Left to try.** A second reader showed that this proves too much. "Unknown" is true in both runs, and could be kept for a failed compare whose bytes are those of a write that was applied moments before.
That needs a digest of each such write on every node. The transaction of the client's lock is [still repeated](bug-answers-6-npm-holds-a-lock-for-good.md).

## It happens with etcd too

`TestNpmIsToldThatACompareWhichWonHasFailedOnEtcdAndCairn` shows it with the real client, against etcd and Cairn alike. So it is listed beside that client.

## Second reading

**Shown with etcd.** The test passed with the real client against etcd and against Cairn. It shows the repeat after a broken connection, and the false "compare failed". The repeat after a deadline, and a write that is applied twice, come from the same retry in the client, but no test shows them with etcd.
