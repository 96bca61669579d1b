# The binary and the local launcher
<!-- Control and operation: a whole cluster on one machine -->

A whole cluster must run on one machine, beside other clusters, and with no supervisor.
Each cluster draws its own loopback address, and knows its processes by their id, boot and start time.
It starts 1,000 nodes in about half a second.

All figures are from a 32-core machine that was busy with other work (load average 40 to 70).

## Addresses that stay free

A killed process must get its port back minutes later, while other clusters start and thousands of connections
come and go. Asking the kernel for free ports gives ephemeral ones, which any outgoing connection may take
meanwhile. A register of port ranges needs a shared file and a way to tell abandoned clusters from stopped ones.
Neither was built. Each cluster draws its own address out of 127/8 and uses ports below 32768 on it, which
needs no coordination. The price is addresses like 127.83.5.201, so a spec may prefer 127.0.0.1:10809.

## Knowing what runs

No supervisor stays behind, so `up` and `down` know only `processes.json`. A process is its pid, boot and start
tick. A killed process shows as a zombie as soon as its first thread ends, while another may still be in a sync
and hold the ports, so `up` waits for the last thread before it starts a successor.

1,000 nodes and 16 gateways on tmpfs: `up` returned after 0.45 s with all joined, and `down` took 0.18 s.

## Asking all controllers at once

Roles try controllers in turn, and pay a timeout for a frozen one. A command starts with no idea which is active,
and would pay that on every call, so it asks them all and takes the first answer. Calls are safe to repeat.

## The allocator

| | glibc | mimalloc, no huge pages |
|---|---|---|
| Idle node, never used | 7.4 MiB | 8.0 MiB |
| Idle node, after 3,000 volumes were written once | 8.9 MiB | 13.2 MiB |
| Idle attached volume | 17.0 KiB | 17.3 KiB |
| Largest node, 3 s after 6 s at 20,000 op/s | 17.2, 15.1, 23.5 MiB | 15.8, 16.1, 16.6 MiB |
| The cluster's CPU seconds for that run | 14.3, 13.2, 12.5 | 13.6, 13.1, 10.7 |

The first three rows are `cargo bench -p weir --bench idle_memory`; the others are three alternating runs of
`weir bench` on eight unthrottled nodes. The gain in CPU is within this machine's noise. mimalloc was kept because
what it holds after a burst is steady, while glibc once stayed above the 20 MiB goal.

## Jobs that outlive their command

`weir restart` and `weir node replace` stopped at Ctrl-C or a closed terminal, and had to be given again. They cannot belong to
the controller, as drains do: it cannot start processes, and it is among those restarted. Recording the steps for the next
command to resume would still leave the job waiting for a person. So the command runs itself again in another process group,
and only reads what that reports. It starts nothing that it was not asked to, so there is still no supervisor.

## Long jobs in a local cluster

This is the detail behind [the manual's page](../docs/guide/operations.md), as it stood at release 0.4.0.

Long jobs go on if the command that began them is interrupted or killed. Drains, scrubs and rebalancing belong to the
controller, and `weir status` shows how far they are. `weir restart` and `weir node replace` run in a process of their own:
the same command follows one that is under way, `logs/restart.log` and `logs/replace-n3.log` say how it ended, and
`weir down` ends it.

Before every step it waits until nothing is degraded and all that were running are up. `weir restart --cancel` takes effect
between steps, and prints the command that goes on from there. A gateway's restart closes its connections, so clients must
