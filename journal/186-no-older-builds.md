Decision: until there is a release, a build neither joins an earlier build's nodes nor reads what they stored. 2027-01-05. Stands.

Replaced by [450](450-opening-what-was-stored.md).

# No compatibility with builds that were never released

We had treated the first whole system as a release, and kept every later build able to run beside it. Nobody ran it. Several designs
were bent for its sake, and two of those did harm: tokens could be forged while such a node was running, and `cairn recover` had to
infer whose objects it was reading.

| what compatibility cost | what there is now | commit |
|---|---|---|
| Tokens signed with a secret in the bucket, while any node lacked `signing_keys` | Only [tokens that the bucket cannot sign](107-tokens-that-the-bucket-cannot-sign.md) | 5d92dbe |
| Token records stored as a user's password, `NoSpace` as `TooLarge` with a clock of 1, and a no-op as a clock of 0 | Each has an encoding of its own | 5d92dbe |
| A longer leader timeout for an older build's process, and a flag for nodes that can relay | Neither | 7833dce |
| The leader remembered the age of each write that it handed back ([161](161-a-place-in-line.md)) | The request says its own age | 7833dce |
| Ownership of objects was inferred from the checksum chain ([101](101-whose-object.md)) | The cluster's id is in every object's name | 6f1ced9 |

The first two commits took 163 lines out of the product. [Page 118](118-one-huge-entry.md) turned down splitting a record over blocks because
older nodes could not read it. That reason is gone, but the split is not built, and the pieces that the page describes are still in use.

| option | why not, or why |
|---|---|
| Go on reading every earlier format | It keeps all of the above, for no user. |
| Convert old buckets in place | It is a second reader of every old format, and one that writes to the only copy of the data. |
| **Raise the versions, and refuse the old ones** | `etcdctl snapshot save` and `cairn import` already carry the live data across. The history is lost. |

One leftover was a fault. A snapshot's meta without its count of parts was taken for an older build's, so a rebuilt head could name a snapshot
that had lost both that count and its last part. Such a meta now counts as damaged.

## What the upgrade tests are still for

Builds with the same versions must work together, so the tests now run beside the oldest commit that has the present versions, which they find
in git's history (c29d26f). They exist to find a change to a format that lacks a new version. They run only with `-upgrades` or `-full`,
because they compile a second build.

All six passed beside 6f1ced9. In a fresh clone, `TestEachBuildServesEveryKindOfRequestUnderTheOther` passed too, and failed once an
acknowledgement was given one more field with no new version. A clone of depth 1 has only the present commit, which the tests used to
call the older build. They now say that they show nothing about mixed builds.
