# The gateway's streams, and strangers' large requests

S1, G3, S2, S9, K5

The generated gateway reads the body of `/v3/watch` and `/v3/lease/keepalive` on a goroutine of its own. That has no `recover`,
outlives its handler, and tells only gRPC's log of what it cannot read.

| id | how it showed | cause | fix |
|---|---|---|---|
| S1 | A stranger ended a node or a proxy in seconds: `concurrent map writes`. | `http.MaxBytesHandler` set a response's header from that goroutine. | The body has its own limit, and never touches the response. The handler stops the reader before it returns. |
| G3 | Over HTTP/1.1, 107 of a stream's 1,000 watches were created, with no error. | net/http discards the rest of a body as the response begins. Also, any request that could not be read, and all past 4 MiB in sum, were dropped with those after them. | Full duplex. The limit and the charge are for each request. One that cannot be read ends the stream, with the reason. |
| S2 | Twenty strangers' requests took 3 GB. | `json.Decoder.More` drops an error, and the body refused only once. And a spare account is alone in its ledger, where no part of a request was refused. | A refusal is final. Anonymous accounts have no such exception. |
| S9, K5 | Anyone could write text of their choosing to the log, without limit. | The gateway logs each failure through gRPC's logger. | It is no longer given those errors, and that logger writes nothing. |

Full duplex alone would have been unsafe: net/http takes what is left of an unread body for the next request. So a connection
is closed after a stream whose body was not all read when its answer began.

**Tests.** In internal/server/etcdapi, `TestTheGatewayDropsNoRequestOfAStream`, `TestAStreamsRequestThatCannotBeReadEndsItWithTheReason`,
`TestAStreamKeepsItsConnectionOnlyIfAllOfItWasRead` and `TestSpacesDoNotGetAStrangersLargeJSONDecoded`; in internal/base/quota,
`TestAnAnonymousAccountHasItsLimitEvenInALedgerOfItsOwn`; in test/abuse, `TestBadJSONStreamsLeaveNothingInTheLog`. Three cases of
`TestACallAtTheGatewayEndsWhenItsClientHangsUp` waited for a broken stream to stay open, and now wait for its answer. The original
reproductions pass.

**Cost.** A malformed request now ends its stream, where etcd leaves that open. `GRPC_GO_LOG_*` do nothing for the `cairn` command.

**Attacked.** 65,000 generated and broken requests went to the gateways of a node and a proxy, over HTTP/1 and HTTP/2, with and without users, under the race detector.
Some had broken headers of several frames. Nothing crashed. After one of the three runs a watch was still held two minutes later. The same is seen if a client sends megabytes after the body
of a call that waits, and closes: its kernel cannot deliver the end behind bytes that nobody reads, so it looks like a live client, and is counted as one.
