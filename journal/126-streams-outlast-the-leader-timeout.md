# A stream between nodes outlasts the leader timeout

Decided on 2027-01-05: a silent stream is given up after 2 s, or after `--leader-timeout` and one second if that is longer. Stands.

## The problem

The overload story sets `--leader-timeout 3s` and pauses its leader for 1.6 s at a time. On few cores the leader was sometimes
deposed all the same, and the story went on pausing it until its time ran out. That looked like a fault of the story, which
could simply have asked again who leads.

Sixteen runs on four cores, up to four at a time, did not show it. Six at a time on two cores failed 5 runs in 12:

    go test -c ./test/faults && cd test/faults
    for i in 1 2 3 4 5 6; do taskset -c 0-1 ../../faults.test -test.run Overloaded -test.count 2 & done

We read the logs of four of those. In each, `lost the stream to a peer ... i/o timeout` came just before the takeover. The
transport gave up any stream after a fixed 2 s of silence, and the protocol takes a broken stream for a lost leader. A pause
of 1.6 s, up to 250 ms since the last heartbeat, and a little waiting for a core make 2 s.

So **no `--leader-timeout` above 2 s had any effect on a paused leader**. With 30 s, a pause of 4 s deposed it. An operator who raises the flag
because virtual machines stall would have got nothing for it. Mending the story would have hidden that.

## The options

| | |
|---|---|
| Tell a stream that timed out from one that was closed, and let only the second count as a lost leader | The streams would still break, so everything in flight would be sent again, and a paused node would wake to find its own deadlines passed. Not built. |
| **Derive the stream's timeout from the leader timeout** | Chosen (8de3afa). Nothing changes for timeouts up to a second, which include the default. |

The extra second is four of the dialler's heartbeats. The cost falls on those who ask for a long timeout: a stream that a
partition has silenced is dialed again that much later.

Each node uses its own flag. A paused leader keeps its streams only if its followers have the long timeout too, which is
also what keeps them from replacing it.

`TestAPauseShorterThanTheLeaderTimeoutDeposesNobody` failed before the change. The story had a second cause of failure, which
was its own: see [128](128-tests-that-relied-on-timing.md).
