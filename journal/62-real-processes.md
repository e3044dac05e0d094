# Faults for real processes, without root

Dozens of clusters run at once, from several test processes, on machines where we may not be root.
These choices were reasoned, not measured against each other.

- **Ports.** Asking the kernel for a free port and closing it leaves a gap in which anyone may take it,
  and a killed node's gap lasts until its restart. Instead the harness keeps a socket bound to each port
  with `SO_REUSEADDR`, and never listens on it. Linux then gives the port to nobody else, the node can
  still listen there, and a dead node's port refuses connections.
- **Partitions.** Packet filters and namespaces need privileges. A proxy at each advertised peer address
  holds bytes back instead, so a cut is silent and a heal delivers late. Peers speak TLS, so the proxy
  learns who dialled from `/proc`. It closes with its node: takeover after `kill -9` relies on a refused
  dial, and a proxy that went on accepting would turn every kill into a pause.
- **A full disk.** A small mount needs root. Setting the process's file-size limit to 0 makes every
  write fail, and can be undone while it runs. The error is `EFBIG`, not `ENOSPC`, and syncs still succeed.
- **Stale results.** `go test` can't know that a test builds `cmd/cairn`, and would reuse a pass after
  the product changed. It does note the directories that a test lists, so the harness lists the sources.

What this can't do: lose unsynced data (the simulation does), skew clocks, or drop single packets.
`cmd/witness` runs the same clients and checks against machines where those can be done for real.

## How many stories at once

At first as many as there are cores. With 32 at once under `-race`, nine stories failed on a shared
32-core machine: eight because the history's reader, which only reads local files, fell so far behind
that chunks were deleted before it, and one because no answer was seen before the leader lease lapsed.
In that one's record serializable reads, which wait for nothing, took 9 to 40 s. The test process was
starving, as [a later experiment](69-corrected-tests.md) showed. The default is now 8 at once; no
story's load, timing or limits changed.
