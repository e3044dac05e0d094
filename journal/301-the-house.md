*From a branch that never landed. Ported: the moves and most of the renames were made again by script, and the manual has its tree.*

# Moving, renaming and rewriting without a change of behaviour

Decision: the packages are grouped in layers, the private words are replaced by the field's usual ones, and the guides say only what is true now. 2027-01-05. Stands.

## The problem

A reader who knew etcd and Go met 35 folders in a row, a vocabulary of metaphors with no glossary, comments that had been compressed until they needed decoding, and guides that were logs of runs.

## How it was done

The folders were moved first, one commit for each layer. The exported names were then changed by a tool that knows Go's types, since words such as `Refusal` and `Result` meant different things in different
packages. Only then were the packages reread, side by side, so that the readers seldom touched the same file.

Three names differ from the plan. `Silence` became `ProgressTimeout`, because `LeaderTimeout` had since been given to another timeout. The watch's `plan` became `matchList`. And package `requestid` now owns the id's
type, which the store imports. The other option was a second type with conversions, but the two would have had the same fields. Package `client` now imports four of our packages, and no store.

The two pools of senders share one queue type, but keep a loop each, because replay is paced and live events must not be.

## How we know that nothing changed

- A thousand seeds of the simulation gave the same traces, message for message, before and after the protocol's rewrite. Two reworded log lines and one new field of the printed configuration were set aside.
- The old and the new build alternated four times on a quiet 32-core machine, with `go run ./bench compare --systems cairn --rows steady,kill --duration 20s`:

| | 765f005 | 2873fe8 |
|---|---|---|
| steady p99 to the last watcher, ms | 7.84, 7.81, 8.35, 9.03 | 8.83, 8.05, 7.95, 7.70 |
| p99 across a kill of the leader, ms | 134, 95, 56, 60 | 12, 12, 87, 84 |
| CPU of the nodes, cores | 5.24, 5.55, 5.41, 5.32 | 5.30, 5.32, 5.37, 5.44 |

## What went wrong

- **Making one ordered pipeline of two brought a bug.** It registered a job before running it, so a job that panicked left `Drain` waiting for ever. The simulation reports a violation by panicking, so one mutant hung instead of failing.
  Running the mutants found it. Nothing else would have.
- **A rename can break a mutant without any quick test noticing.** `TestEachMutantStillApplies` checks that the text to be replaced exists, but does not compile its replacement. Only the slow test does.
- **Running the API's tests against a second server showed that one test measured the wrong thing.** `TestGuessesAtAPasswordDoNotHoldUpItsOwner` counted the guesses that were checked before the owner had even asked, and failed once on a busy machine.
  It now holds the first guesses until everyone has arrived, with the same limit. With the owner on the guesser's own connection it fails ten times in ten.
- **We guessed that rereading by those who knew the plan would be enough.** A newcomer then stumbled about fifty times, on words with several senses, an example that did not compile, and a false statement about goroutines.
- **The mutants' seeds had gone stale,** so their searches filled the machine and starved other tests. They now run at a low priority from fresh seeds. "No phase with both voter sets" took over five minutes to find
  by chance, and is now caught by a scenario.

## The cost

Without tests, the product went from 47,600 lines to 51,400. Comments and blank lines are 2,100 of that. The rest is package `embed`, the second gRPC server, and statements that were moved out of `if` headers.
