# guards-T2: a full store grew without bound through its reserve

**Found by** an independent test of the limits, on 7e9f140d. Under a quota of 5 MB, with reserves of 2 MB, a store reached 95 MB.

**How it showed.** Put a key in a reserved prefix, move it out by one transaction, and repeat. Any user could do the like with a key that looks like a lock's, by putting it again without its lease.

**Cause.** A write was judged by its net growth. The move added nothing, so it passed, and it emptied the reserve for the next put.

**Fix.** In a full store, keys fall into parts: by their longest reserved prefix, and by whether they are places in locks. Room that is freed in a reserved part pays for nothing elsewhere (store/reserve.go).
So what lies outside the bounds of the reserve never grows. A deletion still always passes.

**Options that failed, on paper.**

- Call a key reserved if its prefix is within its reserve, before or after. One write that takes the prefix just over then turns all of its keys into ordinary ones, which can be moved out.
- Subtract `min(use, reserve)` for each prefix. Nested prefixes, and places under a reserved prefix, are then counted twice, and adding and deleting such a key gains its size each time.

**Test.** `TestNoWritesTakeAFullStoreBeyondItsReserve` puts, moves and deletes at random in nested reserves and places. Without the fix it fails at step 25 of its first seed. The finder's script now ends at 5.5 MB.

**Cost.** A full store refuses a move out of a reserved prefix, which it used to take. A store with room takes the same short way as before. Only the leader judges this, so no format changes.
