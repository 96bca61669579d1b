# Weir's advice let a guest have another tenant's disk imported

**Found by** an independent test of assumptions about outside things at 7384e329.

**How it showed.** A guest wrote a qcow2 header to its raw disk, with another tenant's disk as the backing file. Weir said that the file "is a qcow2 image", and printed a `qemu-nbd` command without a format. The import from that server was the other disk. The command also listened on every address.

**The cause.** The message believed bytes that a guest can write, and there was no way to say that a file is raw.

**The fix.** The message says what the file looks like, that a guest can cause that, and that only the old host's settings tell the format. It offers `--raw`, and no command. Adding `--format qcow2` to it would have been the same bug, since the guest had chosen that format.
The guide names the format in each command, has the backing files checked first, and binds the server to loopback. `make hints` and the recipe for Ceph left formats to a guess too.

**Tests.** `no_command_in_the_manual_lets_qemu_guess_a_format_or_serve_the_network`, and `an_export_that_holds_a_container_is_refused_unless_the_operator_says_that_it_is_raw`.
