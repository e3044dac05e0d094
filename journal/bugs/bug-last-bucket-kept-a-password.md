# The file last-bucket kept an endpoint's password

**Found by** an independent test of the fix for K17. No release had it. With `AWS_ENDPOINT_URL=http://user:password@host`, the node wrote that URL to its data directory, with mode 0600.

**Fix.** `stores.Pinned` leaves out the user and the password. Requests to S3 are signed, and that signature takes the header in which they would have gone.

**Test.** `TestAPinnedURLHasTheEnvironmentsEndpointWithoutItsPassword` fails without the fix.
