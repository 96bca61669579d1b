# TLS for NVMe/TCP
<!-- Volumes: a key for each attachment, a second library for its handshake, and a command that cost a host a path -->

Plain NVMe/TCP trusts a whole network. The specification's remedy is TLS 1.3 with a pre-shared key, which rustls does not have.
[The guide](../docs/guide/nvme.md#tls) says what was built.

## The library

| Option | For | Against | |
|---|---|---|---|
| A handshake of our own | The record layer is ours already | A handshake is where TLS goes wrong | Argued |
| OpenSSL | Everybody knows it | A second library of ciphers, and a system package for every build | Argued |
| s2n-tls, for the handshake and the records | It uses the aws-lc that Weir has | A second kind of stream, without the helpers and the sealing in place that [made TLS fast](fast-tls.md) | Linux connected through it in an earlier study |
| s2n-tls for the handshake alone | After the handshake a queue is like any other connection | The secrets come out through the callback that is meant for key logs. Weir derives the records' keys from them, in 40 lines | Built |

s2n-tls puts the calling thread to sleep for up to 30 s after a failed handshake, unless it is told not to. That thread would have been the one that answers every host's keep-alives.

The key must be looked up in the cell between the host's first message and the answer. The library's callbacks must be `Send`, and a gateway's lookups are not. So Weir reads the identities
from that message itself, and then gives the library the same bytes and one key. A mistake in that parser can only pick a key that the library then refuses.

## Two derivations

libnvme before 1.16 lays the input of HKDF out wrongly, and Debian 13 has 1.13. So both forms are served. An identity of version 1 has a digest, which tells them apart. One of version 0,
which nvme-cli makes by default, does not. There the first message is tried with one key and then with the other, which is possible because nothing has been sent yet.

## Whose key it is

| Option | |
|---|---|
| Derive it from the attachment's token | No. The token is in the NQN, which the handshake sends unencrypted |
| Derive it from a secret that all gateways have | No. Commands would need that secret too, and it could not be replaced for one host |
| One key for each host | No. Weir has no record of hosts, and the key would have to be revoked by a step of its own |
| Draw 32 bytes for each attachment, and keep them in its record | Built. It ends with the attachment, is encrypted in the nodes' copy as the token is, and is blanked for readers |

**An attachment with a key is never served without it.** Its NQN is no secret any more, so the trusted network must not be enough. That holds for each I/O queue too, which could otherwise join a controller by guessing
12 bits. And a handshake with one attachment's key opens no other.

**One port serves both kinds,** told apart by the first byte. A second port would have needed a second list of portals. A gateway that trusts no network says so in its renewals, so its attachments get keys
without a flag. The drivers for OpenStack and Proxmox send no key, and refuse such an attachment with the flag that is missing.

## What it was checked against

| With | Result |
|---|---|
| The vectors in libnvme's tests | The key's text and both digests agree. They are in the unit tests |
| libnvme's own code, built from its source of December 2026 | The four keys for TLS agree: two versions of the identity, each in both forms. They are in the unit tests too |
| OpenSSL 3.0's client, in `make test` | Both ciphers, both forms, a second hello for another group, and a change of keys |
| Linux 6.12 with nvme-cli 2.13 and ktls-utils 1.0, which uses GnuTLS, by hand under emulation | With the commands that `attach` prints, fio verified 401 MiB over two paths, with requests of up to 1 MiB. The first gateway was killed and started again meanwhile. There was no error, the longest request took 2.6 s, and both paths were live afterwards. An identity of version 0 connected too, and a wrong key or none did not. That is one run |

The guest of `make test` has Linux 6.1, which has no TLS for NVMe. SPDK and VMware have not been tried.

## What went wrong

**The first commands that `attach` printed cost the host a path, in silence.** Each was `nvme connect --tls --tls-key=KEY`, and both paths came up. Then the first gateway was killed and started again.
fio went on through the second, and the first path failed 49 times in a row with error -5, while its gateway logged nothing. libnvme revokes a key before it inserts another with the same identity,
and both paths have the same. So the second command had revoked the key of the first path, which needs it only when it connects again. The key is now inserted once, by a command of its own.

**A refused host first reported a time-out,** since the gateway only hung up. It now sends an alert.

## Left out

- The groups `ffdhe3072` and up, which s2n-tls lacks in TLS 1.3, and keys for SHA-384.
- A host whose attachment has ended cannot be told not to connect again, since that answer would travel under the key that has gone.
