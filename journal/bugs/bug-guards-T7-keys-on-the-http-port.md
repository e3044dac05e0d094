# guards-T7: The HTTP port showed keys to users whom a Unix socket kept out

**Found by** an independent test of the guards. A node without authentication listened for clients only on a socket that the user `nobody` could not open. `/top` showed that user the busiest keys.

**Cause.** The port asked whether the client port would *admit* a caller, and took for granted that the caller could *reach* it.

**Fix.** `/top` first requires that the caller could connect to an address on which the node listens for clients by TCP. That also closes a sibling: with `--insecure-listen`, clients on a private address and the HTTP port on all, a caller on another network saw the keys.
To ask the kernel for the caller's user, and compare that with the socket's mode, would be Linux's only, and blind to the folders above the socket.

**Cost.** The status page of a node with only sockets shows no keys. `cairn top` still does.

**Test.** `TestOnlyCallersWhoCouldReachTheClientPortAreShownKeys`.
