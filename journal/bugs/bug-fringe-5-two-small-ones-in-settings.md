# fringe-5: two small bugs in settings

**Found by** an independent test of the clients, with real processes.

**No least interval between progress notices.** With `--watch-progress-notify-interval=-1ns`, or 15 ns, an idle watch got over 100,000 notices in 2 s. Nothing checked that setting.
As in etcd, a negative one now means the default, and one under 100 ms means 100 ms. `TestNoIntervalFloodsAWatchWithNotices` in internal/watch failed before.

**`embed.Config` refused the URLs that the flags take,** with "too many colons in address". Only the command took the scheme off, and checked it against the TLS settings.
That code is now package `address`, which both use. So a field also refuses what its flag does, such as a port by name.
`TestAFieldTakesAURLAsItsFlagDoes` and `TestAFieldRefusesTheAddressesThatItsFlagDoes` in embed failed before.
