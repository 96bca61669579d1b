//! Which calls a leader takes although they hold something that its cell has not switched on.
//!
//! A gate in a message shows only what its sender believes. A cell's version falls when its store goes back or is recovered, and a
//! leader that stored such a call would have to resign, at each repeat of it. So no other such call reaches the decisions.

use weir_commands::copies::AskToRead;
use weir_commands::guarded::CheckRollBack;
use weir_commands::holds::ChangeHold;
use weir_commands::moves::ListMoves;
use weir_commands::names::{CheckNameIsUnused, ReleaseNames};
use weir_commands::recovery::{BeginCell, GoOn};
use weir_commands::schedules::SetSchedule;
use weir_commands::shipments::hydration::FindOwner;
use weir_commands::shipments::{ClaimShipments, CountsOnBackup, SetBackupSchedule, StartBackups};
use weir_commands::turns::AskAboutTurn;
use weir_rpc::Call;
use weir_wire::control::keys::ShowRootKeys;
use weir_wire::control::rejoin::{CannotRejoin, ReportBlank, WhichDisks};
use weir_wire::control::{BindHost, FindName, Heartbeat, Join, Lookup, Renew};
use weir_wire::recorder::Remind;

/// Each of these stores nothing that it holds, or asks for the cell's version before it does.
const EARLY: &[u16] = &[
    // These are how a process learns the version.
    Heartbeat::METHOD,
    Join::METHOD,
    Renew::METHOD,
    AskAboutTurn::METHOD,
    AskToRead::METHOD,
    BeginCell::METHOD,
    BindHost::METHOD,
    CannotRejoin::METHOD,
    ChangeHold::METHOD,
    CheckNameIsUnused::METHOD,
    CheckRollBack::METHOD,
    ClaimShipments::METHOD,
    CountsOnBackup::METHOD,
    FindName::METHOD,
    FindOwner::METHOD,
    GoOn::METHOD,
    ListMoves::METHOD,
    Lookup::METHOD,
    ReleaseNames::METHOD,
    Remind::METHOD,
    ReportBlank::METHOD,
    SetBackupSchedule::METHOD,
    SetSchedule::METHOD,
    ShowRootKeys::METHOD,
    StartBackups::METHOD,
    WhichDisks::METHOD,
];

pub fn may_come_early<C: Call>() -> bool {
    EARLY.contains(&C::METHOD)
}
