package calls

const (
	// many callers make a small call, and few a large one.
	many, few = 96, 8
)

// All lists the calls. Those that only read come first, while the store holds just what Load wrote.
var All = []Call{
	{Name: "get", Callers: many, begin: get(small, false)},
	{Name: "get-serializable", Callers: many, begin: get(small, true)},
	{Name: "get-4KB", Callers: many, begin: get(medium, false)},
	{Name: "get-1MB", Callers: few, begin: get(large, false)},
	{Name: "txn-of-gets", Callers: many, begin: getSeveral},
	{Name: "list-100", Callers: many, begin: list(small, 100, 100)},
	{Name: "list-50000-by-500", Callers: few, begin: list(small, small.keys, 500)},
	{Name: "list-10000x4KB-by-500", Callers: few, begin: list(medium, medium.keys, 500)},
	{Name: "stream-10000x4KB", Callers: few, Duplex: true, Unproxied: true, begin: rangeStream(medium)},
	{Name: "count-50000", Callers: few, begin: count(small)},
	{Name: "status", Callers: many, Root: true, begin: status},
	{Name: "member-list", Callers: many, begin: memberList},
	{Name: "hash", Root: true, begin: hash},
	{Name: "snapshot", Root: true, begin: snapshot},
	{Name: "watch-open", Callers: many, begin: openWatch},
	{Name: "watch-create-cancel", Callers: many, Duplex: true, begin: createAndCancel},
	{Name: "watch-replay-1000", Callers: few, begin: replay},
	{Name: "get-old-revision", Callers: many, begin: getOld},
	{Name: "put", Callers: many, begin: putOf(200)},
	{Name: "put-4KB", Callers: many, begin: putOf(4096)},
	{Name: "put-1MB", Callers: few, begin: putOf(1 << 20)},
	{Name: "put-to-watcher", Callers: many, begin: putToWatcher},
	{Name: "compare-and-set", Callers: many, begin: compareAndSet},
	{Name: "compare-fails", Callers: many, begin: compareFails},
	{Name: "txn-of-128-puts", Callers: few, begin: putMany},
	{Name: "create-delete", Callers: many, begin: createAndDelete},
	{Name: "delete-1000", begin: deleteMany},
	{Name: "lease-grant-revoke", Callers: many, begin: grantAndRevoke},
	{Name: "lease-renew", Callers: many, Duplex: true, Unproxied: true, begin: renew},
	{Name: "lease-renew-once", Callers: many, begin: renewOnce},
	{Name: "lease-ttl", Callers: many, begin: timeToLive},
	{Name: "lock-unlock", Callers: many, begin: lockAndUnlock},
	{Name: "compact", Root: true, begin: compact},
}
