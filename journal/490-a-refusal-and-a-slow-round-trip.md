# 490: Tools refuse a head that was rolled back, and peers wait two seconds to connect

**R1's extra put** can carry unconfirmed entries, and [`cairn restore` only warned](440-a-takeover-in-two-trips.md). It now checks the records before and after it loads the state, and refuses.
So does `inspect`, where it prints data. `status`, `verify`, `inspect head` and `inspect objects` print none, and are needed to find the newest head, so they still run.
A flag to go on was not added: putting the newest head back, or a recovery, leads to a restore that is right. The put itself still happens, and a rollback of which no object tells is still not noticed.

**J26.** The limit for connecting and for each step of the handshake is now two seconds, which is a stream's own limit for silence. The fear was that a healed partition would go unnoticed for longer.
But the kernel repeats a SYN after a second, as the next attempt did. That is reasoned, and was not measured. A cut in the middle of a handshake can cost a second more. Round trips of about two seconds still fail.
