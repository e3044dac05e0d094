# Who changed it, and taking one user's writes back

Decision: `cairn log` and `cairn undo --by` share one walk over the chunks' summaries. 2027-01-10.

## The problem

After a bad deployment an operator could put a whole prefix back, and so lose everybody's good writes with the bad ones. Nothing said who had written what.
[900](900-the-formats-of-this-round.md) had already put the user's name in each entry.

## Choices

| question | options | chosen, and why |
|---|---|---|
| What is read | Whole chunks; the index of keys and then some blocks; the summaries | The summaries, which are about 3% of the bytes with large values, and have the user. The index of keys would suit a narrow prefix over days, and was not built or measured. |
| How an expiry is told from a revocation | The effect's tag; whether the entry has a receipt | The receipt. v0.4.0 wrote both with one tag, so the tag would call its expiries revocations. |
| Whether the log waits for the newest writes | Never; until the bucket proves it; briefly | It prints what there is, waits three seconds for the proof, and says so if none came. An idle leader may take a whole renewal to give it. |
| What a key goes back to | Its value at the moment; its value before the user's last run of writes | The second. The first would drop another user's write that came in between. |
| How a later change is noticed | A list of the prefix, as a plain undo makes; the history | The history, which also has the user. The plain undo's compares and its watch for deletions then cover the time from the bucket's tip to the write. |

A backup is refused for `--by`, since the command would report success without having seen the user's last writes.

`CAIRN_USER` signs a user in, and would have filled `cairn log --user` with a name and a password. That flag ignores its variable.
