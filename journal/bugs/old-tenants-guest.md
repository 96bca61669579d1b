# The old tenant's guest kept a volume that had changed hands

An independent test of roles and tenants found this at 4c34823a. A guest had its disk through a plain `volume attach --gateway g0` and the hypervisor's key. After `set-tenant` it read and overwrote the new tenant's data.

**Cause.** A change of tenant is refused while an attachment is a right by itself. Only those that named a hypervisor or served NVMe counted, but a gateway also admits its own hypervisor to one that names nobody.
The code that disconnects former hosts knew that, in a copy of the rule of its own.

**Fix.** `Attachment::is_right_by_itself` now holds the whole rule: with credentials, every attachment counts. Ending the attachment as part of the change was rejected, since it would stop a running guest unasked.

**Cost.** An attached volume must be detached before it goes from one tenant to another.

**Test.** `with_credentials_no_attachment_at_all_outlasts_a_change_of_tenant`, in the controller.
