# A pending renewal promised time that the clock then skipped

Found by seed 1200003173 of `TestSeeds`, on 2027-01-10: a key lease expired 306 ms early.

While its voters are stalled, a leader stops the key leases' clock, and adds that time afterwards. Confirmed renewals and `TimeToLive` allowed for that, by `ClockMayGain`.
A renewal whose entry had yet to commit did not. It was told what the lease had left by the stopped clock, and a node passes that on once it has waited for 2 s.

The verdict's clock now includes what it may gain, as that of `TimeToLive` does. `TestAPendingRenewalPromisesNoTimeThatTheClockMayYetSkip` fails without that, and so does the seed.
