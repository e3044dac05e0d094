# K2, O5, F1: `cairn recover` went ahead where an empty node would have done

**How it showed.** After a crash of all three voters, two came back with their disks. `cairn recover` compacted every watch and forgot the request ids, though an empty node under the third's name would have ended the outage.

**Cause.** The command did not ask whether a takeover lacked disks, or only an answer under every voter's name.

**Fix.** It refuses if as many of the disks that answer remember their voters as a takeover needs, and names the nodes to start. `--accept-loss` is for an operator who has no machine for them.
This page is about the command alone, and not about what the nodes and the guides advise.

**Test.** `TestRecoverRefusesWhileAnEmptyNodeUnderTheMissingNameWouldDo` in test/recovery. The original reproductions are of the nodes' advice, and never run the command.

**Cost.** None.

**Attacked.** Read. The test fails with the refusal turned off.
