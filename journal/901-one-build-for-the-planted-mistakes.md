# One build for the planted mistakes

Decision: the simulation's planted mistakes share one build, and the environment chooses among them. 2027-01-10.

Each of 331 mistakes was compiled and linked by itself, at 11 to 25 core-seconds by an outside sample. That was about 5,600 in all, and wrote so many gigabytes that no
test with real disks could run beside it.

The mistakes are still edits of the shipped text. The test applies each, finds the functions whose bodies differ, and adds a renamed copy of each to an overlay.
The shipped function begins by calling that copy if its mistake is chosen. Five mistakes change a declaration, and keep a build of their own. The shared build must pass
some seeds with no mistake chosen, so that a fault in this rewriting cannot pass for 326 catches.

`go test ./test/sim -run EachMistakeIsCaught` then took 963 core-seconds, in one run on a busy machine. Nearly all of that is searching seeds.

| option | why not |
|---|---|
| The changed body in an `if`, inside the shipped function | `x, err := ...` would declare a new `err` where the shipped code assigns a named result. |
| The changed body as a closure | What it captures escapes to the heap, for every mistake. |
| Switches in the product | The shipped code would carry its own bugs. |
