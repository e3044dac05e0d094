# doors-6: one passing error gave `cairn check` a false verdict

**Found by** an independent test of the clients and connectors, with a mock store that spoiled one request. 13136ef0 has both cases.

| how it showed | cause | fix |
|---|---|---|
| After a 404 for one delete, a sound store was called unsafe. | Any 404 for a delete counted as success, for every caller. | A listing must agree, as for gets and puts. |
| After a 403 for the garbled put, a store that tests no checksums got no warning. | Any refusal counted as one of the checksum. | The check sends all its garbled puts, and warns if any is stored. |

**Cost.** On GCS and Azure, the delete of an object that is not there takes a listing too. The check makes a few more puts.

**Test.** `TestOnePassingErrorChangesNoVerdict` in bucket/check failed before, in both cases.
