# Small calls take no goroutine

## The problem

The client's side of a small write cost 39 µs over three nodes, where the floor is about 3. A call had a goroutine, three contexts, two timers,
a channel, a map of its metadata and a socket write of its own. Its transaction was decoded, sized three times, encoded and decoded again.
A prototype showed 4 to 7 µs, for one shape of transaction and with no quotas, deadlines or users.

## Options

| | why not, or why |
|---|---|
| A second, quick path for compare-and-sets | Every rule about rights, ids and limits would be written twice. |
| Callbacks throughout | The rare branches (catching up before a refusal, fencing a repeat, waiting for room) are most of the code, and read well only as straight lines. |
| A coroutine for each call (`iter.Pull`) | Keeps a stack for each call, and one unmarked wait would block a reader. Not built. |
| **Two halves, each tried in a context that has ended already** | Every wait already honours its context, so it fails at once. The half has had no effect, and runs again on a goroutine. |

Cancellation and deadlines need no code of their own: they give the call a goroutine, which gives up the write as any caller does.
One timer for each connection finds the calls that are overdue. It is seldom reset, since deadlines mostly come in order.

Refusals, costly writes, anonymous callers, requests of over one frame, transactions that only read, compactions and changes to users keep their goroutines.

## What each change gains

`go test ./internal/server/etcdapi -run - -bench SmallCalls`, with `GOGC=800` on three cores of a busy machine. It has a stock client's headers and
a backend that answers at once. The figures are µs of CPU, as the range of three alternating runs, and then allocations.

| | before | no goroutine, own decoding of headers and transactions | and the small changes below |
|---|---|---|---|
| compare-and-set | 26-33; 61 | 8.4-9.2; 25 | 6.1-7.7; 12 |
| with a token and a request id | 33-40; 79 | 13-15; 36 | 10.4-10.8; 15 |
| whose compare fails, and reads the key | 26-35; 71 | 8.9-11.3; 35 | 8.0-10.2; 29 |
| put | 18-28; 52 | 6.6-8.3; 22 | 5.8-6.9; 9 |
| get | 21-28; 48 | 6.2-7.6; 21 | 5.9-7.2; 17 |

The small changes were timed together. By the profile, each was worth:

- Giving way four times less often while calls take no goroutines: 0.5 µs. `Gosched` wakes an idle processor.
- A response that shows no keys, in two allocations and without the scale: 0.6 µs.
- Tokens kept parsed: 2 µs for a call that has one.
- `context.WithoutCancel` allocates at each look for a value: four allocations.

On a quiet 32-core machine, one commit with and without the line that registers the prompt methods. So this is the goroutines alone.
`bench heartbeats --keys 500000 --duration 8s --watchers all`, and `bench calls` with 96 stock callers; three alternating runs.

| | a goroutine for each call | none |
|---|---|---|
| compare-and-sets a second | 71,600, 109,900, 116,800 | 117,100, 139,800, 132,300 |
| the nodes' µs for each | 172, 142, 134 | 96, 87, 86 |
| a lone put, ms (etcd: 1.41-1.77) | 1.53, 1.44, 1.45 | 1.54, 1.47, 1.36 |
| a lone compare that fails, ms | 0.69, 0.64, 0.62 | 0.58, 0.55, 0.51 |
| puts a second | 29,700, 32,100, 31,600 | 29,300, 30,000, 31,100 |
| gets a second | 66,200, 71,100, 72,500 | 63,800, 66,800, 67,800 |

## Wrong guesses, and what is left

- **A lone put is no quicker.** It is handed to two goroutines fewer, but Go probably ran those on the thread that woke them. Its voluntary context switches
  over three nodes, on a busy machine, were 75 to 94 with goroutines and 77 to 98 without.
- **96 stock callers gain no rate, and gets lose 4 to 6%.** They wait for round trips and not for processors. A likely cause of the loss is that one goroutine
  builds and writes a step's responses in turn, where many did so at once. That was not tested.
- **An ended context does not stop work that only computes.** The first version worked out past states in a hurry, and walked a deletion's
  range however it had grown since it was weighed. Both are refused there by name.
- **Doubling a client's share of cheap writes** would also have doubled its transactions of eight operations. A call weighs two puts and not eight instead.
- The replica's lines reuse their memory, since `growslice` was in the step's profile. That was not timed by itself. Its two maps, and the closure of a failed compare, stay.
- Of the 7 µs, the profile gives about 1.3 to allocating 2.8 KB, 1 to HPACK, 1 to decoding, 0.7 to encoding the response and 1 to system calls.
  A table of our own for HPACK and an encoder for responses might save 1.2 between them.
