# What must wait for a controller

A review of the admitted limits at 4c34823a counted each of these as a bug. All are waits without errors.

## No safe fix

| What waits | Why |
|---|---|
| Writes, once the credit is used up | Every write takes new room. Room comes back only when the store records a checkpoint, since until then the next owner needs the old extents. So no amount of credit lasts for ever, and more than the spare room would take the headroom that promise 4 keeps |
| Writes in a cell that is nearly full, or has no failure domain to spare | It has no spare room. What is left is what its cleaners need to free any, and overwrites get it only as cleaning gives it back. Credit would spend it with no cleaning |
| A new connection | Only the store knows whether its attachment has ended, or its volume has been deleted or has changed tenant. Such a command waits only for the gateways that have clients of the volume, so no other gateway's memory can be believed |
| A gateway that restarts | Its clients are new connections |
| A node that restarts | It may have come back with old or empty disks, and must catch up before it answers. Only the store knows what it should hold |

## Open: the first 7 s after a blackout

Recorders that have all restarted cannot say that no leader [ran ahead](../../docs/design/recorders.md#running-ahead) and gave a volume to another gateway. So no lease is safe until such a gateway's has run out, and the leader gives no roll for 6.4 s. If it is lost before that, no roll ever comes.

Some such window must remain, since restarted nodes serve nothing until a leader has admitted them. But most of it could go: the leader could give a roll that holds only from 6.4 s on.
That has not been built. It would have to leave out every session that relies on an unsaved grant, and the model of the leases has no running ahead to check that with.
`a_guest_goes_on_if_the_controllers_are_lost_seconds_after_a_blackout` is expected to fail.

## Open: a store that is lost just after a failover

In seed 410009496 of `--outages`, the store died 7 ms into a new leader's term, and two gateways stopped serving once their leases had ended, about 6 s later. Seed 117 once did the same at 17 ms.
`reads_go_on_if_the_store_is_lost_just_after_a_failover` shows it without load, and is expected to fail. Of delays from 10 to 58 ms after the controllers' start, in steps of 3, only 13 ms stops the guest.

Why the recorders then extend no lease has not been found. By reading, they drop a roll only on a leader's orders, or when it says that it runs ahead.

## Reads under an earlier epoch

While its controllers are away, an owner [answers reads that name an earlier epoch](moves-before-an-outage.md). That has no model of its own. The owner answers from its present epoch, and only under its lease, exactly as for a client of its own. So the model of the leases covers whether the bytes are the newest.
Whether the reader may still read rests on the lease of its own gateway, as it does in any epoch.
