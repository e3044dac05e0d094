# ci: A poll killed `cairn verify` before it could end

**Found by** a run of the checks with the race detector. `TestLostHistoryIsPutBackFromAFollowersMemory` waited two minutes for a bucket that had been repaired after 5 s.

**Cause.** The test ran the command as one attempt of a poll, which gets 5 s. The last was killed after it had called everything sound.
Its requests go one after another, at 50 to 300 ms each, and [errands-9's fix](bug-errands-9-verify-passed-a-lost-identity.md) had added some.

**Fix.** The command may use the rest of the same two minutes. It must still exit with 0.
