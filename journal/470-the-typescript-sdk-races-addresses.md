# 470: The TypeScript SDK races addresses, and bounds what a connection does between calls

An independent tester found four bugs in and beside [the SDK's own HTTP/2](450-the-typescript-sdk-speaks-http2-itself.md). The tests are in `connections.test.js`, and each fix has one that failed before it.

| how it showed | cause | fix |
|---|---|---|
| A client without IPv6, 280 ms from members with A and AAAA records, confirmed nothing, over gRPC or HTTP. | Node 20 abandons an address after 250 ms, and the next one failed at once. | `connect.ts` starts the next attempt after 250 ms and keeps the earlier ones. A failure names each address's error. |
| A program took 80 s to exit if a member's first address failed. | Node's second attempt has a new handle, which forgets `unref`. | The socket is unreferenced once it is connected. |
| Hundreds of connections a second went to dead members. | Requests back off, but each new request made a new connection. | A member gets one new gRPC connection in 200 ms at most. Meanwhile, calls fail at once with the last reason. |
| A member that pinged and did not read kept a finished program running. A flood on an idle connection took a fifth of a core. | An unsent write keeps Node running, and nothing watched a connection with no call. | Between calls, a write must leave within a second, and 500 frames may come. Otherwise the connection is closed. |

We did not just lengthen Node's 250 ms: every client whose first address is silent would wait that long for each connection, and a slower path would still fail.

**Reproductions.** The distant client confirms 5 of 5 both ways, and the program exits after 1.5 s. With four members dead, 342 connections are made in 20 s, against 3,561. The flood takes 1% of a core.
The tester's script for the pings did not fill the socket on our busy machine, even before the fix. Another attacker did, with 400 pings after each call: the connection stayed open with its writes unsent, and now it is closed.

**Cost.** About 70 lines in place of Node's. Only a name's first 16 addresses are tried. HTTP uses the SDK's own agents, so a program's changes to `http.globalAgent` or `https.globalAgent` no longer reach it.
A member that comes back is used up to 200 ms later.
