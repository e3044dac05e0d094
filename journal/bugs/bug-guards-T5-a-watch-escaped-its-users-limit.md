# guards-T5: a watch escaped its user's limit, and `cairn top` did not name the user

**Found by** an independent test of the guards, on v0.5.0.

**How it showed.** A watcher with a certificate, from before `auth enable`, got 2,000 kB a second under a limit of 50.

**Cause.** The rates and the meter took the name from the account that the stream had been given as it opened.

**Fix.** For a call without a user's account, `userOf` asks who it is now, as the check of its rights does. The built-in limits on streams and memory still go by the first account.

**Test.** `TestAWatchFromBeforeAuthenticationCountsForItsUser` in internal/server/etcdapi, which failed before the fix.
