# Work before authentication

Decode little for the anonymous, and pace what is cheap to send and costly to answer. 2027-01-05. Stands.

A transaction of 1.8 MB, nested three deep, was checked for duplicate keys before its caller was. That check compared each put with each deletion. Four such
calls at a time took 24.8 s of a node's processors in 6 s, and none of them finished. The check now keeps deleted ranges merged in a B-tree, and a
transaction may have 16,384 operations in all ([112](112-costly-requests-take-turns.md)). The same four callers are now refused 1,462 times, for 2.3 s. Without users, such a transaction costs 34 ms to decode and refuse.

    go test ./test/abuse -v -full -run 'Strangers|Guessed|CostMuch|TLS' [-binary OLDER]

**Refusing every large anonymous message unread was wrong.** It was built first (e970ee6), and the comparison with etcd failed at once: etcd tells an anonymous
caller that the request is too large, or has a duplicate key, before it says that the user is missing. So a node now decodes 6 MiB of such messages at once and
512 KiB a second after that. A client that merely lacks a token gets etcd's error, and a flood is refused unread.

**My wrong guess was that this finished the job.** A second set of attacks, all from 200 connections or fewer but the last, ran against that first version:

| attack | the first version | now |
|---|---|---|
| anonymous transactions of 16 KB, just under its bound | the leader passed 6 GiB, and the test killed it | the bystander's p99 15 to 23 ms; 0.4 GB |
| anonymous calls whose 20 bytes of headers stand for 60 KB | the leader was deposed, or passed 6 GiB | p99 17 to 63 ms |
| forged tokens, each of which costs a signature check | deposed, even after the first two fixes below | p99 9 ms |
| settings that change the windows of 80,000 streams | 26 s of processor time; the bystander's median 59 ms | 8 to 10 s; 2 ms |
| 4,000 sockets replay one TLS greeting | deposed; p99 853 ms | p99 26 ms |

- The bound on an anonymous message that is always decoded fell from 16 KiB to 2 KiB.
- A connection's reader rests after a frame that cost far more than its bytes. For settings that did nothing at first. A profile showed that the cost was not the
  visit to each call, but waking each one that waited for the connection's window, only for it to wait again.
- Making each step cheaper cannot win against 200 readers that are always runnable: Go shares its processors equally, and the leader's heartbeat waits its turn. So
  connections that have never made a user's call share one rate of frames, beyond 64 a second each. A proxy's connection is exempt from its first signed-in call.
- That was still not all. Go lets a reader that always has frames run for 10 ms at a time, and open streams far faster than their handlers start. Opening the 80,000 streams
  stalled the leader for about a second, and deposed it in four runs of six. A reader now gives way after 64 frames, and a stranger's after each. That left one takeover in eleven runs, with a stall of 738 ms
  at a load average of 107 on 32 cores. I did not find its cause, but see [157](157-the-run-queue.md).
- A TLS handshake holds one of its address's turns while it computes. An address has one for each core, so a fleet that fails over loses nothing.

**The floods were corrected after they failed.** At first the attacker's 200 goroutines spun on closed connections and filled megabytes of socket buffers, in the same process as the bystander.
They now dial again and have small buffers. The corrected floods still take the first version past 6 GiB, and forged tokens still depose a leader without the shared rate.

**Passwords.** Checks had half the cores, in one line for each address. With 5,000 guesses waiting, a bystander on that address could not sign in within 5 s,
and the node spent 51.3 s of processor time in 6 s. Tries at one user's password now take turns by connection and then by address, and a wrong one holds its connection's
turn for 250 ms. The bystander signs in, and the node spends 2.0 s. A remembered password skips bcrypt but not those turns, and a check goes on when its client hangs up.
Otherwise an answer that did not come at once would be a guess for free.

**An expired token** could create watches, and renew leases, on a stream that it had opened. Each of those is now checked against the token itself. Ending the whole stream
would have been kinder to etcd's Go client, which would then sign in again. But it would end the watches of clients that don't, and etcd refuses only the new watch.
