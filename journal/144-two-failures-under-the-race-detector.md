# Two failures in the first whole run under the race detector

Decided on 2027-01-05: one was the system's and one the test's. Stands.

Both came in one run of `.ci/run`, at 75b82aa, on a machine with a load average over 100.

## A chunk was cut at half its size

`TestTheSurvivorsLogIsKept` writes 12 MB with a flush interval of an hour, and expects none of it in the bucket. It found seven of the twelve
megabytes there. A chunk must fit the [upload window](115-a-slow-link-to-the-bucket.md) twice, and a new leader's window was one `--chunk-bytes`. So its chunks were cut at 8 MiB
and not 16, and the next renewal of the lease named one. On a quicker machine the test was over before that renewal.

The test was right, since the flag no longer meant what it says. The window now starts at two chunks. The test is unchanged.

## The random mix asked who leads during an outage

In bucket mode the mix turned the bucket off, slept for up to a second, and then waited for a node that said that it led, so as to choose its victims.
It waited for two minutes. The record shows the last write confirmed 0.3 s before that wait began, and the logs show no takeover.
A leader without voters stops calling itself the leader once a put has been unanswered for a third of its lease, which is 1.7 s in that mix, counted from when the put was first
sent. That is by design, since it may have been deposed. So the test was asking for something that the system does not promise, and had usually been in time.

Each round now requires a node that says that it leads *before* the bucket changes, and takes its victim from the head's holder afterwards. The
random draws, the faults, the sleeps and the checks are the same.
