# After a blackout, a client that kept changing gateways was never served (H6)

An independent review found that with one node away, a client that tried another gateway every 2 s waited for ever.
Each owner had to wait 3 s for the silent copy, and gave the volume up after 3 s without progress, so the next began again.

The wait is [longer now](guessed-log-end.md), and no owner counts it. Each gateway remembers since when the other nodes have been back,
and since when it has waited for the copy, whoever has owned the volume meanwhile (`wire/log_end`).

That still began again when a gateway restarted. So the nodes that have the intact copies now count for how long they have been asked for them, by owners or by the
controller, and say so in each answer to a fence. Only their own restart begins that again, as it should. A gateway that is told of a long wait gives a node that is not lost 3 s more.
`the_wait_for_a_third_copy_ends_on_time_though_gateways_change_and_restart` shows it. It costs a field in `Fenced`, and begins at `weir upgrade finish`.

`a_client_that_keeps_changing_gateways_is_served_after_a_blackout_without_a_node_or_its_journal` shows the first part, which costs nothing of its own, but such a client,
like any other, is served only after `rebuild_after`. Counting the wait as progress was rejected, since an owner that cannot reach a node would then keep the volume for ten minutes from one that can.

An independent review tried twelve ways for the third node to be half dead. One that no gateway could reach was waited for for ever, which is [mended](guessed-log-end.md).

A second review ran the first case with real processes and a `rebuild_after` of 30 s. The client was served after 33 s.
With the default of ten minutes it was served after 603 s. The first review's script gives up after 120 s, so it still fails, but by [the wait for the third copy](../../docs/reference/known-issues.md) (P16) and not by this bug.
