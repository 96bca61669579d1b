//! Shows how far guests could go on writing without a controller.

use weir_admin::phrase::some_of;
use weir_commands::admin::Unready;
use weir_commands::status::Status;
use weir_core::size::Size;

pub fn render(status: &Status, unready: Option<&Unready>) -> String {
    let mut text = match status.credit_bytes.get() {
        None | Some(0) => String::new(),
        Some(&bytes) => format!("Gateways have credit to write {} without a controller.\n", Size(bytes)),
    };
    if let Some(Unready { gateways_without_credit, migrating_volumes, volumes_without_writer }) = unready {
        let without_writer = volumes_without_writer.get().cloned().unwrap_or_default();
        let waits = [
            (gateways_without_credit, "writes would wait for lack of credit at"),
            (migrating_volumes, "a migration's target could not begin to write"),
            (&without_writer, "no client could begin to write"),
        ];
        for (names, what) in waits.into_iter().filter(|(names, _)| !names.is_empty()) {
            text += &format!("Without a controller, {what} {}.\n", some_of(names));
        }
    }
    text
}
