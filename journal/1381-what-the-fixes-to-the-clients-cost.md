# 1381. What the fixes to the clients cost

One caller made small puts, with and without a watcher, against a node in the same process. Each build ran three times, by turns, on three cores that a whole CI run was also using.

| route | µs for a put, v0.5.0 | now | with its event, v0.5.0 | now | allocations for a put |
|---|---|---|---|---|---|
| a node | 229 to 272 | 116 to 218 | 207 to 443 | 205 to 297 | 131, as before |
| package `client` | 198 to 408 | 227 to 369 | 172 to 529 | 258 to 530 | 192, from 188 |
| a proxy | 178 to 420 | 296 to 642 | 418 to 491 | 331 to 776 | 180, as before |

The times vary twofold within one build, so they show neither a cost nor that there is none. The allocations are steady: the four more are probably the credentials that name the encoding
([clients-E1](bugs/bug-clients-E1-gzip-removed-the-guard-against-etcd.md)). A run on a quiet machine is still to be made.
