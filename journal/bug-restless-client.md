# After a blackout, a client that kept changing gateways was never served (H6)

An independent review found that with one node away, a client that tried another gateway every 2 s waited for ever.
Each owner had to wait 3 s for the silent copy, and gave the volume up after 3 s without progress, so the next began again.

The wait is [longer now](bug-guessed-log-end.md), and no owner counts it. Each gateway remembers since when the other nodes have been back,
and since when it has waited for the copy, whoever has owned the volume meanwhile (`gateway/cell/node/awaited`).

`a_client_that_keeps_changing_gateways_is_served_after_a_blackout_without_a_node_or_its_journal` shows it. The fix costs nothing of its own, but such a client,
like any other, is served only after `rebuild_after`. Counting the wait as progress was rejected, since an owner that cannot reach a node would then keep the volume for ten minutes from one that can.

An independent review tried twelve ways for the third node to be half dead. One that no gateway could reach was waited for for ever, which is [mended](bug-guessed-log-end.md).
