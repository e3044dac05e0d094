# A forged token was checked three times

S15

**How it showed.** Calls with a forged token took nearly three times as much of a node's processors as calls with none.

**Cause.** A call is judged when it is let in, when it is authorized, and again once the node has caught up. Only a good signature was remembered.

**Fix.** A bad one is remembered too, in a bounded table of its own, by a digest of the whole token. A token whose key is not yet known is not put there.

**Test.** `TestAForgedTokenIsCheckedOnceAndSpoilsNoOther` in internal/server/etcdapi. The original reproduction passes.

**Cost.** A few megabytes, under such a flood. A token that differs in each call still costs one check.
