# store-D5: the header of a cancellation was ahead of the watch's events

**Found by** an independent test of the store, with real processes.

**How it showed.** A watch was canceled during its replay. Its last event had revision 10 and the answer 64, so a client that resumed after that header would miss the rest.

**Cause.** The answer had the store's revision, as in etcd. So had a refusal.

**Fix.** A cancellation has the revision through which the watch has had its events. A refusal of a watch from a revision has at most the one before that.

**Left as it is.** Each fragment has the header of its whole response. etcd's Go client joins them under the first one's header, which must not be behind the events. The manual says that a response includes its fragments.

**Cost.** Two headers differ from etcd's. The comparison with etcd applies the manual's rule to them, as it does to a creation's.

**Test.** `TestTheHeaderOfACancellationOrARefusalPassesOverNoEvent` in internal/watch failed before.
