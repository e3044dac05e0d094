# fringe-5: two small bugs in settings (one is open)

**Found by** an independent test of the clients, with real processes.

**No least interval between progress notices.** With `--watch-progress-notify-interval=-1ns`, or 15 ns, an idle watch got over 100,000 notices in 2 s. Nothing checked that setting.
As in etcd, a negative one now means the default, and one under 100 ms means 100 ms. `TestNoIntervalFloodsAWatchWithNotices` in internal/watch failed before.

**Still open: `embed.Config` refuses the URLs that the flags take,** with "too many colons in address". Only the command takes the scheme off, and checks it against the TLS settings. That code would have to move into the node, which was not tried.
`TestAFieldTakesAURLAsItsFlagDoes` in embed is marked.
