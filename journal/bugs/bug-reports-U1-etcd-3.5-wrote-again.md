# reports-U1: etcd 3.5 confirmed deletions after the switch

**Found by** an independent test that tried other projects' bug reports. After the switch, a put that passed etcd's quota made it raise `NOSPACE`. From then on it took deletions, with `CORRUPT` still listed.

**Cause.** etcd 3.5 replaces the part that enforces alarms whenever the first of a kind is raised, or the last is disarmed.

**Fix.** A fence raises `NOSPACE` under its own id first, and disarms it last. etcd's own is then never the first or the last. The switch also tries a write behind the fence, the revocation of lease 0, and goes on only if that is refused.
A `CORRUPT` without its `NOSPACE`, as an earlier build leaves one, makes the switch refuse: a new fence would take its force away.

The case was run against 3.5.21, 3.6.5 and 3.7.4. The first and the last are in CI.

**Cost.** Two more entries in etcd's log within the pause. For a moment puts are refused as out of space.

**Left.** By its source, etcd 3.5 checks no rights for changes to users under `CORRUPT`. No other alarm stops deletions, so the guide says to look at them.

**Test.** `TestEtcdStaysStoppedThoughItsOwnAlarmOfSpaceComesAndGoes`.
