# known-N51: cases that had never been run

**Found by** a review of the journal's lists of what was not checked.

Independent tests with real processes have since run an outage lease to its end. Their finds have pages of their own.

These have still not been run: a real cloud; a guest on a full disk, or with 4 GB; a restore that keeps writes on the disk; an overload with TLS.
