//! One controller as its admin queue sees it: its properties, its pages and its events. Nothing here does I/O.

use std::time::Duration;

use super::greeting::keep_alive_in;
use super::pages::{self, PathState, Subsystem};
use super::{Connect, Replies};
use crate::layout::{
    NAMESPACE_CHANGED, PAGE_BYTES, PATH_CHANGED, THE_NAMESPACE, fabrics, feature, identify, log, opcode,
    property,
};
use crate::{Command, MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status};

/// The specification fixes this for the capsules of an admin queue.
pub const MAX_ADMIN_DATA_BYTES: usize = 8 << 10;
const MAX_LOG_BYTES: u64 = 64 << 10;
/// The largest queue, that queues are contiguous, 15 s to become ready, and the NVM command set.
const CAPABILITIES: u64 = (MAX_QUEUE_ENTRIES as u64 - 1) | 1 << 16 | 30 << 24 | 1 << 37;
const SHUTDOWN_ASKED: u32 = 0b11 << 14;
const SHUTDOWN_COMPLETE: u32 = 0b10 << 2;
const NOT_ABORTED: u64 = 1;
const GROUPS_ONLY: u32 = 1 << 8;
const RETAIN_EVENT: u32 = 1 << 15;

pub struct Admin {
    id: u16,
    subsystem: Subsystem,
    keep_alive: Option<Duration>,
    configuration: u32,
    has_stopped: bool,
    path: PathState,
    path_changes: u64,
    has_multipath: bool,
    /// Whether the namespace has changed since the host last read the log of that.
    has_grown: bool,
    /// These two hold the bits of notices.
    enabled_notices: u32,
    due_notices: u32,
    event_request: Option<u16>,
    has_asked_for_events: bool,
}

enum Answer {
    Result(u64),
    /// Zeros fill the page up to the length.
    Page(Vec<u8>, u64),
    Later,
}

impl Admin {
    pub fn new(id: u16, subsystem: Subsystem, path: PathState, connect: &Connect) -> Self {
        Self {
            id,
            subsystem,
            keep_alive: connect.keep_alive,
            configuration: 0,
            has_stopped: false,
            path,
            path_changes: 0,
            has_multipath: false,
            has_grown: false,
            enabled_notices: 0,
            due_notices: 0,
            event_request: None,
            has_asked_for_events: false,
        }
    }

    pub fn keep_alive(&self) -> Option<Duration> {
        self.keep_alive
    }

    /// Whether I/O queues may join.
    pub fn is_ready(&self) -> bool {
        self.configuration & property::ENABLED != 0 && !self.has_stopped
    }

    /// Whether the host has reset the controller, or shut it down. It must then connect again.
    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    /// Whether the host has asked for its path's state. Linux does that before it adds I/O queues, if it has multipath.
    pub fn has_multipath(&self) -> bool {
        self.has_multipath
    }

    pub fn grow_to(&mut self, size_bytes: u64, replies: &Replies) {
        if size_bytes > self.subsystem.size_bytes {
            self.subsystem.size_bytes = size_bytes;
            self.ask_for_scan(replies);
        }
    }

    pub fn ask_for_scan(&mut self, replies: &Replies) {
        self.has_grown = true;
        self.due_notices |= NAMESPACE_CHANGED.bit;
        self.notify(replies);
    }

    /// Fails a command in such a way that Linux keeps the namespace as it was.
    pub fn put_off(command: &Command, replies: &Replies) {
        replies.note_command();
        replies.complete(command.id(), Status::PATH_ERROR);
    }

    pub fn set_path(&mut self, path: PathState, replies: &Replies) {
        (self.path, self.path_changes) = (path, self.path_changes + 1);
        self.due_notices |= PATH_CHANGED.bit;
        self.notify(replies);
    }

    pub fn has_asked_for_events(&self) -> bool {
        self.has_asked_for_events
    }

    pub fn execute(&mut self, command: &Command, replies: &Replies) {
        replies.note_command();
        match self.answer(command) {
            Ok(Answer::Result(result)) => replies.complete_with(command.id(), Status::SUCCESS, result),
            Ok(Answer::Page(mut page, bytes)) => match command.check_expects(bytes) {
                Ok(()) => {
                    page.resize(bytes as usize, 0);
                    replies.data(command.id(), [page]);
                }
                Err(status) => replies.complete(command.id(), status),
            },
            Ok(Answer::Later) => {}
            Err(status) => replies.complete(command.id(), status),
        }
        self.notify(replies);
    }

    fn notify(&mut self, replies: &Replies) {
        let due = self.due_notices & self.enabled_notices;
        if let Some(notice) = [PATH_CHANGED, NAMESPACE_CHANGED].iter().find(|notice| due & notice.bit != 0)
            && let Some(request) = self.event_request.take()
        {
            self.due_notices &= !notice.bit;
            replies.complete_with(request, Status::SUCCESS, notice.result.into());
        }
    }

    fn answer(&mut self, command: &Command) -> Result<Answer, Status> {
        match command.opcode() {
            _ if command.is_fused() => Err(Status::INVALID_FIELD),
            opcode::FABRICS => self.access_property(command).map(Answer::Result),
            opcode::KEEP_ALIVE => Ok(Answer::Result(0)),
            _ if !self.is_ready() => Err(Status::OUT_OF_SEQUENCE),
            opcode::IDENTIFY => Ok(Answer::Page(self.identify(command)?, PAGE_BYTES as u64)),
            opcode::GET_LOG => self.get_log(command),
            opcode::GET_FEATURE => self.feature(command.word(10) as u8).map(Answer::Result),
            opcode::SET_FEATURE => {
                self.set_feature(command.word(10) as u8, command.word(11)).map(Answer::Result)
            }
            // A host therefore gives a command up only by tearing the controller down.
            opcode::ABORT => Ok(Answer::Result(NOT_ABORTED)),
            opcode::REQUEST_EVENT if self.event_request.is_some() => Err(Status::TOO_MANY_EVENT_REQUESTS),
            opcode::REQUEST_EVENT => {
                (self.event_request, self.has_asked_for_events) = (Some(command.id()), true);
                Ok(Answer::Later)
            }
            _ => Err(Status::INVALID_OPCODE),
        }
    }

    fn access_property(&mut self, command: &Command) -> Result<u64, Status> {
        let is_shut_down = self.configuration & SHUTDOWN_ASKED != 0;
        Ok(match (command.0[4], command.word(11)) {
            (fabrics::GET_PROPERTY, property::CAPABILITIES) => CAPABILITIES,
            (fabrics::GET_PROPERTY, property::VERSION) => pages::VERSION.into(),
            (fabrics::GET_PROPERTY, property::CONFIGURATION) => self.configuration.into(),
            (fabrics::GET_PROPERTY, property::STATE) => {
                (u32::from(self.is_ready()) | if is_shut_down { SHUTDOWN_COMPLETE } else { 0 }).into()
            }
            (fabrics::SET_PROPERTY, property::CONFIGURATION) => {
                let (was_ready, new) = (self.is_ready(), command.word(12));
                self.configuration = new;
                self.has_stopped |= new & SHUTDOWN_ASKED != 0 || (was_ready && !self.is_ready());
                0
            }
            (fabrics::GET_PROPERTY | fabrics::SET_PROPERTY, _) => return Err(Status::INVALID_FIELD),
            (fabrics::CONNECT, _) => return Err(Status::OUT_OF_SEQUENCE),
            _ => return Err(Status::INVALID_OPCODE),
        })
    }

    /// A host that means to connect again does not ask for this.
    pub fn asks_for_shutdown(command: &Command) -> bool {
        (command.opcode(), command.0[4], command.word(11))
            == (opcode::FABRICS, fabrics::SET_PROPERTY, property::CONFIGURATION)
            && command.word(12) & SHUTDOWN_ASKED != 0
    }

    /// Whether the answer to this command states the namespace's size.
    pub fn tells_size(command: &Command) -> bool {
        command.opcode() == opcode::IDENTIFY && command.word(10) as u8 == identify::NAMESPACE
    }

    fn identify(&self, command: &Command) -> Result<Vec<u8>, Status> {
        let is_other_command_set = command.word(11) >> 24 != 0;
        Ok(match (command.word(10) as u8, command.namespace()) {
            (identify::CONTROLLER, _) => pages::controller(&self.subsystem, self.id),
            (identify::NAMESPACE, THE_NAMESPACE) | (identify::ACTIVE_NAMESPACES, _)
                if self.subsystem.size_bytes == 0 =>
            {
                Vec::new()
            }
            (identify::ACTIVE_NAMESPACES, 0) => THE_NAMESPACE.to_le_bytes().into(),
            (identify::ACTIVE_NAMESPACES, _) => Vec::new(),
            (identify::NAMESPACE, THE_NAMESPACE) => pages::namespace(&self.subsystem),
            (identify::NAMESPACE_IDENTIFIERS, THE_NAMESPACE) => pages::identifiers(&self.subsystem),
            (identify::NAMESPACE | identify::NAMESPACE_IDENTIFIERS, _) => {
                return Err(Status::INVALID_NAMESPACE);
            }
            // These hold only optional limits.
            (identify::NAMESPACE_IN_COMMAND_SET | identify::CONTROLLER_IN_COMMAND_SET, _)
                if !is_other_command_set =>
            {
                Vec::new()
            }
            _ => return Err(Status::INVALID_FIELD),
        })
    }

    fn get_log(&mut self, command: &Command) -> Result<Answer, Status> {
        let (flags, offset) = (command.word(10), command.words(12));
        let bytes = 4 * (u64::from(flags >> 16 | command.word(11) << 16) + 1);
        if bytes > MAX_LOG_BYTES || offset > MAX_LOG_BYTES {
            return Err(Status::INVALID_FIELD);
        }
        self.has_multipath |= flags as u8 == log::PATHS;
        let paths = || pages::paths(self.path, self.path_changes);
        let page = match flags as u8 {
            log::ERRORS | log::HEALTH | log::FIRMWARE => Vec::new(),
            log::EFFECTS => pages::effects(),
            log::PATHS if flags & GROUPS_ONLY != 0 => pages::without_namespaces(paths()),
            log::PATHS => paths(),
            log::CHANGED_NAMESPACES if self.has_grown => {
                self.has_grown = flags & RETAIN_EVENT != 0;
                THE_NAMESPACE.to_le_bytes().into()
            }
            log::CHANGED_NAMESPACES => Vec::new(),
            _ => return Err(Status::INVALID_LOG),
        };
        Ok(Answer::Page(page.get(offset as usize..).unwrap_or_default().into(), bytes))
    }

    fn feature(&self, feature: u8) -> Result<u64, Status> {
        match feature {
            // It gives the submission queues and the completion queues, each less one.
            feature::QUEUE_COUNT => Ok(u64::from(MAX_IO_QUEUES - 1) * 0x1_0001),
            feature::EVENTS => Ok(self.enabled_notices.into()),
            feature::KEEP_ALIVE => Ok(self.keep_alive.unwrap_or_default().as_millis() as u64),
            _ => Err(Status::INVALID_FIELD),
        }
    }

    fn set_feature(&mut self, feature: u8, value: u32) -> Result<u64, Status> {
        match feature {
            feature::EVENTS => self.enabled_notices = value,
            feature::KEEP_ALIVE => self.keep_alive = keep_alive_in(value),
            _ => {}
        }
        self.feature(feature)
    }
}
