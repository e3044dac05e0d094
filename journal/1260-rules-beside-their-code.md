# The design pages explain, and the rules stand beside their code

Decision: docs/design has four pages that give the parts, the main rules and their reasons. The exact rules head the files that keep them. 2027-01-10.

## The problem

docs/design had grown to eight pages and 21,000 words, without its glossary. The protocol's page listed every rule and most timeouts side by side, so a reader could not tell
the few that keep the history safe from the many that only decide when something happens. Most of it repeated the comments of the code, and each change had to be made twice.

## The options

This was decided by reading, and nothing was measured.

| option | verdict |
|---|---|
| Shorten the sentences | That had been done, and was why only the authors could read them. |
| Keep the full list as a reference page | It would still be a second copy of the code, and no test could keep it true. |
| Explain the main rules, and put each list of rules at the top of its file | Chosen. The pages come to under 7,000 words, with the table of packages. |

We expected to move much more. Most files of package `protocol` already began with their argument, and only eleven gained anything, above all the proof of the line of succession and the lettered rules for closing an epoch.

## What it costs

No single page now lists every timeout, and the walks through a write and a watch name a dozen functions where they named over a hundred. `git log -p -- docs/design` has the old pages.
test/house checks that each function and file which the new ones name exists. `TestEveryFunctionThatTheDesignNamesExists` does so in place of `TestEveryFunctionThatAWalkThroughTheCodeNamesExists`, and a second reader agreed.
