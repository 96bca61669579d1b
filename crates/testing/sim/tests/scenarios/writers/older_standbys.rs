//! A standby of an earlier release lacks calls that its leader has.

use std::pin::pin;
use std::time::Duration;

use weir_commands::volumes::AttachMode;
use weir_nvme::Status;
use weir_nvme::host::{Controller as Path, HostError, Options};
use weir_rpc as rpc;
use weir_rpc::frame::FrameError;
use weir_rpc::{Call, Replier, Role, Service};
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape};
use weir_wire::control::{AdmitHost, BindHost, ControlCall};
use weir_wire::types::NotActive;

use super::fences::{can_write, connect};
use super::nvme::{attach, patient};
use crate::{SECOND, copies};

/// A call that has been told that this controller does not lead.
struct Refused;

impl Service for Refused {
    const SERVER: Role = Role::Controller;

    fn serves(role: Role) -> bool {
        ControlCall::serves(role)
    }

    fn decode(method: u16, _: &[u8], replier: &Replier) -> Result<Self, FrameError> {
        match method {
            AdmitHost::METHOD | BindHost::METHOD => Err(FrameError::UnknownMethod(method)),
            _ => {
                // This answer is encoded alike for every call.
                replier.responder::<AdmitHost>().reply(Err(NotActive));
                Ok(Self)
            }
        }
    }
}

#[test]
fn a_standby_of_an_earlier_release_admits_no_second_nvme_host_while_nobody_leads() {
    let cluster = Cluster::before_upgrade(0, Shape { gateways: 2, controllers: 2, ..Shape::roomy(4) });
    let leader = cluster.active_controller();
    let standby = if leader == Controller(0) { Controller(1) } else { Controller(0) };
    cluster.process(standby).crash();
    let older = cluster.world.start(&standby.to_string());
    let listener = older.host().listen(&standby.address()).unwrap();
    older.spawn(rpc::serve(older.host(), listener, |Refused, _| {}));

    let volume = cluster.create_volume("disk", 16, copies(3), false);
    let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
    let first = connect(&cluster, 0, &uris);
    assert!(can_write(&cluster, &first));
    let other = Options { host_nqn: "nqn.2027-01.example:other", ..patient() };
    let (host, address, nqn) = (cluster.world.host(), Gateway(1).nvme_address(), uris[0].nqn());

    // The leader dies at each of these moments of a Connect, of which some lie between its lookup and its question.
    for micros in (0..60).map(|it| it * 250) {
        let mut second = pin!(Path::connect(&host, &address, &nqn, other));
        let early = cluster.world.try_block_on(Duration::from_micros(micros), &mut second);
        cluster.process(leader).crash();
        let unled = early.or_else(|| cluster.world.try_block_on(SECOND, &mut second));
        cluster.ensure_running(leader);
        let outcome = unled.unwrap_or_else(|| cluster.wait("an answer", second));
        assert!(
            matches!(outcome, Err(HostError::Failed(Status::INVALID_HOST | Status::BUSY))),
            "both have been let in"
        );
        cluster.world.run_for(5 * SECOND);
    }
    assert!(can_write(&cluster, &first));
}
