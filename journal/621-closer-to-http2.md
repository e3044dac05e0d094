# Closer to HTTP/2 and gRPC

**Problem.** h2spec 2.2.1 passed 126 of 145 cases on a node, and five hand-made cases of gRPC differed from its specification. A malformed request matters where a balancer
in front reads it differently.

It passes 135, and skips one. Of the nine that fail, six are frames on idle or closed streams, which are ignored on purpose, two are priorities, which RFC 9113 deprecates, and one is a bad preface.

- The checks of headers are cases of the switch that already looked at each name, and `content-length` costs one comparison for each frame of data.
- Splitting binary metadata at commas lets one byte make one value. The values may cost no more than unjoined headers could.
- A shutdown sends GOAWAY with the highest stream and a ping, and the real GOAWAY when that is answered, or after 200 ms. A longer wait would hold up a leader's handover for each
  silent client. One timer serves all connections. A node that must stop at once, after a recovery, gives no notice.

`TestNoCallAfterTheLastThatGoAwayNamesIsEverRun` waits out the notice first, and is otherwise as it was. The case of a compressed message names its encoding, and the one without expects `Internal`.
