# Guesses that outlived their caller

S7

**How it showed.** Two minutes after a burst of guesses at 1,000 users' passwords, a sign-in through the same proxy was still waiting.

**Cause.** A guess stayed in its address's line for bcrypt when its caller hung up. That was meant: a password that the node remembers is answered at once, so
a guesser who could leave the line would learn from each slow answer for free.

**Fix.** It stays for 2 s at most, and holds that user's turn at that address meanwhile. So hanging up is no faster way to guess.

**Test.** `TestAGuessLeavesTheLineSoonAfterItsCaller` in internal/server/etcdapi. The original reproduction passes.

**Cost.** None.
