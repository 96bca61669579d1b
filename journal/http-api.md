# The HTTP API, the roles and the log of changes
<!-- Control and operation: an API that passes its caller's name on, the roles, and how every request can be repeated -->

A trial of 0.2.0 as an operator would run it found three things. There was nothing but a command line to automate. A hypervisor with two tenants needed an operator's key in
`qemu.conf`, with which the user `libvirt-qemu` deleted a volume. And no log said that it had, or who.

## Where the API runs

| Option | For | Against |
|---|---|---|
| Inside the controllers and the directory | No new service | A release build aborts on a panic, so a bug in parsing what a tenant sends would stop a cell. A controller does not know its standbys' addresses, so a request could not follow a failover. It would hold a key to etcd |
| A process with a platform's key, which checks roles itself | No change to the calls | The command line would get round it, and the controllers would log the API and not the caller |
| **A process with no rights of its own, which names its caller** | One table of rights, enforced and logged where the change is decided | A connection to the controllers for each caller |

Only the third was built. The caller's name goes ahead of a connection's calls, as the cluster's name does, so no call changed its format. A controller takes it only from the role `api`, and
grants only what a platform may do besides, so a server that is taken over cannot drain a node. Release 0.2.0 would ignore that message, but it also refuses the certificate, whose role it does not know.

Callers are known by client certificates and not by tokens, because issuing, renewing and revoking those existed. hyper runs on the host's own TLS streams, so a revoked caller is cut off as everywhere else.

A controller refuses a call that a role may not make by closing the connection, which that caller's other requests share. So the library looks the role up in the same table first, only to give a clean 403.
A test makes the calls without it.

## Repeats

The first plan was to derive the cluster's request number from the request's content, so that the same `PUT` is known as a repeat. It was dropped on reading the directory, which tells a volume from an
earlier one of the same name by that number. A volume that was deleted and made again alike would have looked the same to a late deletion. An `Idempotency-Key` header would have worked, but every client would
have had to store one. So each try has a random number, and a `PUT` that finds its name taken compares what is there. Two callers that ask for the same volume then both succeed, which is what `PUT` means.

An attachment's token used to follow from its request's identifier. With the name of a host as that, anybody could have computed it, and over plain NVMe/TCP the token is the only secret. So the key is stored
beside a random token. For the same reason readers get zeros for tokens, and the line that logged them was removed.

A volume is cloned by way of a snapshot. With a fixed name, a repeat a week after a crash would have cloned that week-old snapshot. Its name is therefore a hash of the clone's name and a random part, and whichever
try ends deletes all with that hash.

A growth tells every gateway that serves the volume, and then polls for clients. A gateway takes its notifications in order, so its answer proves that it has the size. Both are in one call, since a failover between two would lose the first.

## A hypervisor went on reading

A fence stops only writes, which was right while every client was also its volume's tenant. Tried with `qemu-io` and a hypervisor's key, a connection still read after its attachment had been detached, and would have for ever. So would an NVMe host.

| Option | Against |
|---|---|
| The command that detaches also evicts | A migration's first write ends an attachment with no command, and a dead gateway would hold every detach up |
| The controller tells the gateways | A failover loses that, and a client can stay in its handshake until the news has passed |
| **Each gateway asks each cell once a second,** about all such clients in one call | It may read for that second |

## What an independent review found

It ran real processes, with callers in pairs and a host of its own for NVMe/TCP.

| Found | Now |
|---|---|
| After `set-tenant`, the old tenant's NQN and its guest's hypervisor still read and wrote the volume | The change is refused while such an attachment lasts, and none is made during it. Ending them instead would take a running VM's disk unasked. Plain attachments stay, as in 0.2.0 |
| A backup's key opened a live volume as `ANY@ANY/TOKEN`, since a token finds its volume under any name | It opens nothing with a token |
| Of two deletions at once, one often got 404 or 409 | It looks again by the identifier, and is told to repeat while the cell still has the volume |
| With several cells, the second of two clonings found the name taken and deleted the first one's snapshot, so both could fail. The second of two renamings got `name_taken` | Both are told to repeat until the cell has the volume |
| A host read what was written 9 s after its attachment had ended, since etcd had died in the same second | The fence [now waits](bugs/former-hosts.md) for every gateway of the attachment |

A repeated `attach` was suspected of reviving a token that a migration's first write had ended. That needs the same request identifier twice, and both the command line and the API draw a new one for each try.

## What the audit found

Its trial `repeats` makes each call twice at once, gives first tries up, and sends every guarded request again when it is out of date. Its first run, on 9ec143b3, found two bugs. No data was lost or misread.

| Found | Why | Now |
|---|---|---|
| After a rollback, a late `DELETE` with `?revision=` ended a newer attachment, and a late `PUT` attached again. All four callers met it, and their guests could write no more | A rollback makes a new record, whose revision began at 0 again. `?id=` did not help, since the lasting identifier outlives a rollback | The new record takes the old one's revision. A revision that includes the record's identifier would have worked too, but would have changed a number that callers store |
| Of two attaches with the same `?revision=`, one got `attachments_changed`, 6 times | Both saw no attachment, and only a caller without a revision looked again after the refusal | Each looks once more, and is refused only if its attachment is not there |

The earlier review's callers had given no revision, so they met neither.

## Timings

Milliseconds for one client on one connection, as the median of 31 requests and the worst of them, and of 3 for all pages. It is one run of a release build on 8 reserved cores of a busy machine,
with etcd on a file system in memory, so a real disk adds its syncs. The 30,000 volumes had 300 tenants.

| Request | One cell, 10 volumes | 30,000 | Two cells, 10 | 30,000 |
|---|---|---|---|---|
| create | 7.6 (17) | 6.8 (17) | 34.0 (61) | 105.8 (140) |
| create under a quota | 6.9 (11) | 16.4 (27) | 36.0 (57) | 110.4 (146) |
| show | 2.3 (6) | 2.0 (8) | 5.9 (12) | 4.8 (7) |
| snapshot | 17.2 (29) | 14.7 (28) | 26.5 (50) | 23.1 (32) |
| clone a snapshot | 12.0 (20) | 13.9 (20) | 48.8 (80) | 107.9 (139) |
| clone a volume | 34.4 (63) | 32.9 (51) | 81.8 (110) | 141.8 (182) |
| attach | 22.2 (125) | 18.8 (47) | 34.1 (204) | 30.2 (52) |
| grow | 11.1 (19) | 10.0 (18) | 27.4 (49) | 22.9 (37) |
| detach | 7.8 (14) | 6.9 (15) | 12.4 (21) | 11.4 (22) |
| delete | 14.1 (35) | 12.8 (55) | 63.9 (94) | 144.8 (195) |
| delete with a snapshot | 28.6 (54) | 23.4 (35) | 87.5 (134) | 169.5 (202) |
| page of 100 | 2.7 (7) | 2.4 (6) | 3.4 (13) | 3.9 (8) |
| page of a tenant | 2.5 (10) | 15.2 (20) | 3.2 (9) | 10.5 (31) |
| capacity | 2.7 (6) | 19.5 (64) | 3.5 (9) | 12.4 (19) |
| tenants | 4.5 (10) | 14.2 (25) | 6.3 (11) | 10.8 (21) |
| all pages | 3.6 (4) | 313.0 (350) | 3.1 (3) | 457.4 (486) |

With several cells, each name that was given or taken had the directory list all of that cell's volumes, two or three times. That was 70 to 80 ms at 15,000 in a cell.
Now a cell's leader remembers the last 4,096 names that have changed, and a list has only those since the directory's last one. The directory keeps a copy of the whole list, so its decisions rest on the same facts as before.
A list is whole again after a failover at either end, an error, or five quiet minutes. To ask only for the pending names was the alternative, but that misses a cell's own changes, such as a deletion that it has called off.
One more run with two cells then gave these. In it, a `show` and a `grow` were also a third slower or more with 30,000.

| Request | 10 volumes | 30,000 |
|---|---|---|
| create | 25.0 (39) | 46.1 (55) |
| clone a snapshot | 37.5 (57) | 58.3 (94) |
| delete | 44.2 (182) | 67.7 (106) |

What still grows with the number of volumes:

- With several cells, a creation or a deletion still walks over the records in memory, for the cell's room, its marks and the directory's pending names. That was not timed by itself, and is at most the 20 ms above.
- Capacity, tenants, a quota and a page of the last tenant each go through all volumes on the controller's thread, in about 10 to 17 ms. An index would end that, but a platform asks once a minute.

## Schemathesis

Version 4.32, with all checks, 200 examples and its stateful phase, against a real cluster.

| Run | Cases | Found |
|---|---|---|
| First | 4,698 | 16 requests that the document allowed and the server refused: names and identifiers that were too long, `3.0` for an integer, and fields that do not go together |
| After mending those | 5,017 | Two rules between fields that the schema does not state: a clone takes no policy, and 3 copies take no 4+1 stripe. And a quota of 2^63 was accepted, though the document says `int64` |

The schema now states both rules, and a number beyond `int64` is refused (`a_number_is_taken_only_if_it_fits_the_document_s_int64`). Schemathesis has not been run again.

No request got a 500, or an answer that was not as the document says. Nine operations mostly met names that did not exist, so the real tests are what covers their successes.
