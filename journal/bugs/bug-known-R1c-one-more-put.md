# known-R1c: A leader that was cut off puts the head once more, over an older one that was put back

**Open.** **Found by** the promise check, with real processes. [R1](bug-R1-a-head-that-is-put-back.md) has its history.

**How it shows.** The put lands, and the leader then halts. It confirms nothing by it, but that head can name unconfirmed entries at revisions that others have used.

**The two runs.** In the other, no successor's bid ever landed. The put is sent before either is known, and its condition holds in both, since a head that is put back has the same bytes. Nothing new was tried.

**Test.** `TestALeaderThatWasCutOffPutsNothingOnAHeadThatIsPutBack` in test/sim is marked.
