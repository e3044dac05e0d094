# weakened-a18: a refusal under an id spoke only of one user's copies

**Found by** a review of pages that disagree. Promise 26 says that a refusal speaks for every copy.

**How it showed.** One user's put was applied. A copy under the same id came as a user without the right, as when a certificate is replaced, and was told `permission denied`.

**Cause.** A node checked a refusal only against the caller's own receipts.

**Fix.** If the id names another user, or another user's request was applied under it, the copy gets the error that speaks only of that copy.

**Cost.** Such a copy is not told its own reason. `TestAnOldIDShowsNoKeysToAUserWhoMayNotSeeThem` had demanded the plain denial in this very case, and now demands that error, whose code is the same.

**Still open** if the id names nobody, and the denied copy comes first. In one run it is the sender's, and must stop the later one. In another it is a stranger's, and [must not](../../docs/known-issues.md).
They look alike. To call every such denial unknown would hide `permission denied` in plain use. Package `client` and the proxy send no such ids of their own.

**Tests.** In internal/server/etcdapi, `TestADenialUnderAnIDSpeaksForOtherUsersCopies` failed before. `TestADenialUnderAnIDThatNamesNobodySpeaksForAnotherUsersLaterCopy` is marked.

## The ending

Fixed by [935](../935-what-a-repeat-may-see.md): the denial calls off the later copy. The stranger of the second run could already do that with `Resolve`. The test is unmarked.
