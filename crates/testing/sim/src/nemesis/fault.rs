//! The kinds of fault.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// A gateway is stopped gracefully.
    Stop,
    PowerLoss,
    /// The gateways and one node lose power just as a write is acknowledged, and the node is back last.
    TornLog,
    Pause,
    /// One thread of a gateway is kept off the processor, while its others run.
    ThreadStall,
    Isolation,
    Partition,
    OneWayPartition,
    /// The link between any two roles dies. It outlasts the other faults, so the checks that follow must hold through
    /// it.
    DeadLink,
    /// A gateway still reaches the nodes, but no controller until its lease is over, and its clients move.
    LeaseLapse,
    /// The controllers or their store are away for long. Meanwhile gateways are cut off, die and come back, and nodes restart.
    ControlPlaneOutage,
    /// A gateway loses the controllers, and some nodes lose all but that gateway. Its clients move, and the recorders may change.
    Secession,
    /// A gateway is cut off from the clients.
    ClientPartition,
    /// The clients' requests trickle in at a gateway, with their hang-ups behind them.
    SlowClientLink,
    /// The same strikes the first writes on new connections, so that the clients go back to their older ones.
    SlowNewPath,
    ConnectionReset,
    /// A scrub is no fault, but it races with everything.
    Scrub,
    /// A drain is no fault either. It may be cancelled halfway.
    Drain,
    /// A node goes down for maintenance, and may stay away for longer than it was allowed.
    Maintenance,
    /// Half the nodes or more vanish at once, so that repair is held off.
    MassFailure,
    /// Some nodes come back at each other's addresses, and keep them.
    MovedAddresses,
    /// Some nodes come back for a while under each other's names, or under new ones.
    WrongNames,
    SlowNode,
    /// A node is stopped again and again, for milliseconds.
    Stutter,
    StoreDown,
    StoreCutOff,
    StoreFlaky,
    StoreSlow,
    /// An old copy of the metadata store is put in for a while, and then the right store is put back.
    OldStore,
    /// The metadata store is erased, rolled back or restored from an old backup, just as a write is acknowledged.
    /// Or that happens after the leader has run ahead of its recorders for some seconds, and the gateways live on.
    LostStore,
    /// A healthy cell loses all power, its store, and as many nodes as its recorders survive. Only
    /// [`crate::run_with_commands`] deals this.
    LostStoreAndNodes,
    DiskFull,
    FailingDisk,
    /// One disk dies or drops off its bus, and a new one is put in its place while the node runs.
    DeadDisk,
    /// One disk completes nothing for a while.
    HungDisk,
    /// Nodes lose power, and start before some of their disks have been plugged in or mounted. No disk is harmed.
    LateDisks,
    /// Two nodes run for a while with one of each other's disks. No disk is harmed.
    SwappedDisks,
    /// All disks of some nodes fail, hang or fill up, and later work again with all that they held.
    DiskOutage,
    /// A disk's drain is no fault. It is cancelled, perhaps halfway.
    DiskDrain,
    FlippedBits,
    /// Sectors give read errors, for good or until they are written.
    BadSectors,
    /// Disks come back empty, old or as somebody else's under a running node, with or without errors in between.
    ReturningDisks,
    Wipe,
    Rollback,
    /// All power fails just as a write is acknowledged, and as many nodes as may be are destroyed.
    /// Or as many are set back to before that write, and another is slow to boot.
    Blackout,
}

impl Fault {
    /// These are drawn apart from the others, so that a seed without them keeps its course.
    pub const OF_WORN_DISKS: [Fault; 2] = [Fault::BadSectors, Fault::ReturningDisks];

    pub const ALL: [Fault; 43] = {
        use Fault::*;
        [
            Crash,
            LeaseLapse,
            Stop,
            Scrub,
            Drain,
            Maintenance,
            MassFailure,
            SlowNode,
            PowerLoss,
            TornLog,
            Pause,
            ThreadStall,
            Isolation,
            Partition,
            OneWayPartition,
            DeadLink,
            ClientPartition,
            SlowClientLink,
            SlowNewPath,
            ConnectionReset,
            StoreDown,
            StoreCutOff,
            StoreFlaky,
            StoreSlow,
            OldStore,
            DiskFull,
            FailingDisk,
            DeadDisk,
            HungDisk,
            LateDisks,
            SwappedDisks,
            DiskOutage,
            DiskDrain,
            FlippedBits,
            Wipe,
            Rollback,
            Blackout,
            MovedAddresses,
            WrongNames,
            LostStore,
            Stutter,
            ControlPlaneOutage,
            Secession,
        ]
    };
}
