# visits-2: A delayed `Campaign` with an id undoes a later one's `Proclaim` or `Resign`

**Found by** an independent test of the clients, with real processes. 13136ef0 has it too.

**How it shows.** A call times out on a slow link. Its caller campaigns again with the same lease and a new id, wins, and proclaims or resigns. The first call then arrives, and puts its value or its key back.
That happened in 90 of 90 tries, and in none with the same id or with no id.

**Cause.** `acquireOnce` puts without the ping and the compare that guard a call with no id. `Lock` takes the same path.

**Left to try.** Use those guards there too. No fix is in, and no test shows it.

## The ending

Fixed by [935](../935-what-a-repeat-may-see.md). These failed before: `TestACampaignUnderAnIDThatLandsLateUndoesNothingOfALaterOne`, `TestANodeTakesNoPlaceUnderAnIDForACallerThatItCannotHear`
and `TestAJSONCampaignUndoesNoProclamationThatIsNewerThanItsID` in internal/server/etcdapi, and `TestAProxyRepeatsNoLockUnderAnIDForACallerThatItCannotHear` in internal/server/proxy.
A caller that no ping reaches, and that neither repeats nor resolves the old id, is left with [E3](bug-known-E3-a-late-lock-without-an-id.md).
