# watches-W4: a paused list lost its view

An independent test of watches found this on v0.5.0. It is [record-A2](bug-record-A2-a-list-lost-its-view-when-another-ended.md), whose page has the cause, the fix and the test.
