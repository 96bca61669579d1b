# A controller without `--failure-domain` put both copies in one rack (L6)

**How it showed.** An independent review found it at 6ad5a2e. A standby lacked the flag, led for a while, and placed 11 of 65 extents with both copies in one rack. Nothing moved them once the flag was
back, and status said "Healthy". Raising the level on a cell with data left the same state.

**The cause.** The level was only each process's flag, and nothing compared the domains of an extent's pieces after they had been placed.

**The fix.** The cell records its level, and a term goes by the wider of that and its own flag (`controller/failure_domain`). A wider flag is recorded only if
every node has the label and the widest extent would have a domain to spare. Otherwise status says why not. Lowering needs `--lower-failure-domain`.

A cell made by version 8 records the leader's flag at `weir upgrade finish`. That leader may be the one without it, so a standby that would raise the level
takes over at once and does so. The cell thus gets the widest level that any of its controllers was given.

Of two pieces in one domain, the worse must leave its node, and the extent is degraded until it has. It is still read, and still a source for the repair.
This needs no new version, so it also mends what version 8 has placed. A node that returns with another label was refused already while it held pieces.

**Tests.** `state::tests::failure_domains` in the controller, and `a_standby_with_a_wider_failure_domain_takes_over_once_to_record_it`.

**Cost.** A field in the cell's record, and one failover when the level rises. Until `weir upgrade finish`, a leader without the flag still places pieces by
node, and they are moved only once one with the flag leads. If such a leader has made stripes with more pieces than there are racks, those stay degraded,
with a warning, and hold up conversions as any degraded extent does. Add racks, or lower the level, give the volume a policy that fits, and raise it again.

**Rejected.** Refusing to lead with another flag would turn a forgotten flag into an outage. Guessing the level from where the pieces are could be wrong on a small cell.

**An independent review** read it for standbys that depose each other without end, a level that is lowered unasked, and a repair that drops the better piece, and found none.
