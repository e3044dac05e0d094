# guards-T1: another client used up a reserved prefix's room

**Found by** an independent test of the limits, on 7e9f140d. In a store that was full by memory, a user took 5,000 locks. A prefix that used 65 bytes of its reserve of 1 MB was then refused.

**Cause.** Leases, places and reserved prefixes were all held to one level of memory, an eighth beyond the quota. Page 1160 was wrong to call a prefix's reserve safe.

**Fix.** Leases and places keep that eighth. Reserved prefixes may go a sixteenth further. The same mistake lay between two reserved prefixes, since a reserve of 1 MB in tiny keys takes 24 MB of memory. So a prefix that is within its equal part of a further 32nd is always admitted.

Either rule alone fails. With only the first, one reserved tenant shuts out another. With only the second, a prefix that was already large before the store filled has no protection from locks.
A prefix that is both larger than its part and beside another reserved prefix that fills the sixteenth can still be refused: a reserve is in bytes, and no memory can be promised for any number of them. The manual states the shares.

**Test.** `TestNobodyElseUsesUpTheMemoryOfAReservedPrefix`, with locks, leases and another reserve. All three fail without the fix. The finder's script passes.

**Cost.** Keys can take the memory to 39/32 of the quota, from 36/32. That is still under the 40/32 that users and roles could already reach.
