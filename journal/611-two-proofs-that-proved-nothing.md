# Two proofs of a store that proved nothing

Found by someone who had not written [591](591-real-stores.md), with mocks. We know of no real store that has either fault. 2027-01-08. Stands.

## A probe whose puts never met

The race with `If-Match` follows at once on the put that makes its object. So where a name takes one write a second, all six racers were always throttled, and the verdict came from puts that were sent one at a time.
A store that tests `If-Match` and writes later passed, and that condition is what chooses the leader. Any store passed that throttled for a moment as the probe began.

Sending the racers again does not help, since the backend then paces that name and keeps only the newest. So they race for a second object, which has rested for a second.
A race that is throttled whole gives no verdict. `TestProbeRacesAlsoWhereItsPutsAreThrottled` failed in both ways.

## A CRC that is only repeated

MD5 was dropped once the store repeated a put's CRC32C. A store that keeps that header as metadata repeats it too, and its puts then had no checksum that it tested, which is [J27](bugs/bug-J27-a-put-that-changed-on-the-way.md) again.

| option | verdict |
|---|---|
| Always send both | Safe, but MD5 is 12 ms for each 8 MiB. |
| Try a wrong CRC at the first put | A round trip more for every start and every tool. |
| **Send both until the first put of 256 KiB, and try it then** | Chosen. The trial has an object of its own, so no reader meets the wrong CRC. |

Only a refusal that names the checksum counts. `TestAStoreThatRepeatsACRCWithoutTestingItKeepsItsMD5` failed before. The test of the cheapest checksum asks what it did, of puts of 1 MiB.
