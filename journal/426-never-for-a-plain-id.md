# 426. "Never" for an id that names nobody

**The problem.** With users, `Resolve` refused the very sender of a plain id. An outside run of the first promise checker got no answer for 2,637 of 12,222 ids. Our own checker hid that, by adding `@`.

**Three wishes, of which two can hold.** A request that has not arrived has left no trace of its sender. So its sender and a stranger who knows the id look alike, and get the same answer.

| the answer | the sender is told "never" | nobody is told it falsely | no stranger can stop the write |
|---|---|---|---|
| a refusal, as in v0.2.0 | no | yes | not by `Resolve` |
| "never", for the asker's requests alone | yes | no | yes, and F51 could close, at the price of F22 |
| "never", made true for all (chosen) | yes | yes | no |

A plain id is 128 random bits, and a stranger who had one could already stop its write by making the same request (F51). The sender of a write that is stopped is told so, truly.
An id that names its sender has all three, as before. This narrows promise 67 for plain ids, and does not close F51.

We turned down giving every user root's fence, since a stranger could then cut the name off any id and stop that write too. The price is that the name is part of the question:
"never" for the plain id does not bind a copy that is sent with a name. It is still refused once that copy has been applied.

**How it is stored.** Requests under plain ids already carry a digest. Now so does the fence of a `Resolve` of a plain id, and it refuses every user's request that has a digest.
v0.2.0 stored no fence with a digest, so its records keep their meaning and no format changes. A user whose earlier record holds only for them gets a second, in their own budget.
A node gives an entry's verdict to whichever call has that id, so `Resolve` looks at the state before it answers, and fences once more if it was answered by a narrower fence.

**Tests.** `resolve_test.go` in internal/server/etcdapi. The promise checker sends plain ids again. Three things changed in older tests:

- `TestASenderIsToldNeverOfItsOwnWrite` had required the refusal.
- `askAsStranger` now asks about an id that names alice.
- `TestTheUserOfACertificateIsNotToldNeverOfAWriteThatHadAnothersToken` required a refusal for a plain id too. It now lets the held write land, and requires that it is applied exactly when nobody was told "never".
