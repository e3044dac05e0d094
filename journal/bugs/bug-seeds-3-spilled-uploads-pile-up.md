# seeds-3: uploads of the backlog piled up in memory

Seed 486 of `TestSuccessionSeeds` failed once each node had dice of its own: in an outage the leader held 87 kB of uploads, with a backlog's limit of 4 kB.

**Cause.** A spilled chunk was cut only while less than `--backlog-bytes` was in flight. But an upload that has failed is not in flight while it waits for its next try, so more were cut meanwhile.
Those were then all sent again under the upload window alone. In a real node that window is a sixteenth of the memory, so the harm was small unless the backlog's limit had been set lower.

**Fix.** One rule, `hasRoomForSpilled`, holds for a first try and for a repeat. The oldest chunk always goes, so the drain cannot stop.
The seed is unchanged and passes. A planted mistake puts the old rule back.
