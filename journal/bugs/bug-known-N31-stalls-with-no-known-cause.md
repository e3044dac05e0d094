# known-N31: stalls with no known cause

**Not reproduced,** which does not show that it is sound. No test is kept, since none failed. **Found by** a review of the runs in [645](../645-four-times-on-one-machine.md), [516](../516-putting-the-quicker-parts-together.md), [781](../781-what-the-records-cost-a-takeover.md), [760](../760-the-queue-behind-the-door.md) and [X5](bug-X5-what-a-proxy-keeps-for-streams.md).

**What was run.** `bench overload --clients proxy --scale 0.02`, once, on four cores. Of about 146,000 writes none failed but by a refusal or a compare, and no second of the overload confirmed under half of the capacity.
Watchers did lag, which is [N35](bug-known-N35-watchers-behind-a-proxy.md). The stalls at 82,000 writes a second, after a kill, and at four times the fleet need a whole machine, and were not run.
