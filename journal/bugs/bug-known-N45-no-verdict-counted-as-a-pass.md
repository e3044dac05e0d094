# known-N45: a check with no verdict counted as passed

**Found by** a review of [the recorded runs](../830-checking-guests.md).

**How it showed.** In the plan `fast`, porcupine gave up on all four registers in every run, and the run passed with a warning.

**Cause.** Its search grows exponentially with the calls that overlap, and that plan has 512 clients.

**Fix.** Each value is written once, so no search is needed. A put, the compare-and-sets that lead on from it and their reads form a block whose order is given. The blocks can be ordered unless two must each precede the other.
That check decides where porcupine gives up. If it cannot, because a value was written twice, the run is inconclusive.

**Tests.** In `test/promises/check`, `TestARegisterOnWhichPorcupineGivesUpDoesNotPassUnjudged`, and `TestTheCheckByValuesAgreesWithPorcupine` on 50,000 small histories.
