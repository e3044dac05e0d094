# Where etcd 3.6 is right

Decided on 2027-01-05: a keys-only range shows leases, as in 3.6. In the two other differences that we found, Cairn follows 3.7. Stands.

etcd 3.7 answers a keys-only range from an index that has no leases (etcd#22209). The [differential test](70-etcd-as-the-oracle.md) saw the
difference, and we copied it, with a comment to explain it. Vitess's TryLock reads leases that way, and blocked. An oracle says what etcd
does, not what is right.

To find any others, we ran the same test against 3.6.18, with `RangeStream` replaced by `Range` (3.6 lacks it) and each difference logged
instead of fatal. To repeat that, make `StartEtcd` in `test/compat/target` start a 3.6 binary, and run in `test/compat`:

    go test ./differential -run 'AnswersAsEtcdDoes/defaults|LetsIn'

| sent | differences | what they were |
|---|---|---|
| 30,095 requests, with 155,181 events | 9 | a transaction's put with two faults, a missing lease and `ignore_value` on a missing key: 3.6 names the key, and 3.7 the lease |
| 15,000 requests from changing users | 12 | `AuthStatus` takes root in 3.6, and nothing in 3.7 |

Both errors in the first row are true. The second is a check that 3.7 took out of its list, and it shows only whether authentication is on.
We also read the changes between the two versions in ranges, in `mvcc`'s transactions, and in the gRPC layer of keys, watches, leases and
users, and found nothing else that Cairn had copied.

The test must not simply overlook leases in keys-only ranges, or it would no longer check them. It asks 3.7 for the full range and drops the
values itself, which is what 3.6 does. That failed at first on requests over gRPC's size limit, whose error has the request's exact length in
it, so those go unchanged.
