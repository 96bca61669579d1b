# Rooms that import one way, and one entrance for a slot
<!-- Finding out whether it is right: how the crates were split, what holds their order, and why slots pass through `protect` and `reveal` -->

## The problem

Version 11 changes the format and both hot paths. In 0.3.1, three things stood in the way of that.

- **A slot had several ways in and out.** The log, the cleaner and the refit each signed slots. A gathered read checked signatures by
  itself and returned the node's bytes, so a cipher in `fetch` alone would have given guests ciphertext. The signer repeated the kinds of
  record as bare numbers.
- **Only the gateway's folders had an order.** `wire` had 14 pairs of modules that imported each other, and the controller 17. Seventeen
  other crates had loops too. An edit of an operator's call recompiled the whole read path, since both were in `wire`.
- **Code was generated for each call.** A development build had 375 functions that were parts of `Controllers::try_once`.

## The split

`gateway` became `gateway` and `engine`, and `wire` became `commands`, `wire` and `rpc`. Each move was a commit of nothing but renames,
followed by one that mended the imports. Git then carried other branches across. A script rewrote the imports from a table of old and new
paths, so it could be run again after any rebase.

The two splits changed no sample. Eighteen runs of the simulator (seeds 1 to 3 of six kinds) gave the same digests before and after.

Little held the old crates together:

| Tie | What became of it |
|---|---|
| The engine took the largest comparison of a repeated write from NBD's limit | It has a constant of its own |
| The RPC server knew that `Hello` and `Heartbeat` may come without a cluster's name | Each service declares that rule |
| `Attachments` had a method that took a command | The command has the method |
| `admin` listed all calls, and the modules of those calls used its checks and volume calls | Those are now `checks` and `volumes` |

## What holds the order

| Option | Verdict |
|---|---|
| Keep searching the text for `crate::NAME`, as the gateway's test did | It misses `super::super::`. It cannot follow braces or a name that the root passes on, and most crates use those |
| A crate for each folder, so that the compiler enforces it | There would be over 60 crates, and most methods would have to be public |
| **Read the tokens of each file** | Chosen. It takes under 2 s, and compiles no crate of Weir |

Three decisions shaped the rule.

- **The root is a module.** Our first count left it out, and so missed the worst loop: `Node` was defined in the node's `lib.rs`, and held
  types of the modules that imported it. `host`, `linux`, `jobs`, `observe`, `bench`, `world` and `weir` had the same shape.
- **Tests make no loop.** Nearly every test in `linux` starts an event loop through the root. Tests are still held to a stated order of folders.
- **It stops at a crate's top level.** Files of one folder may extend one type, and so import each other. Two loops were ended by
  admitting that their parts are one thing: the directory's reconcilers lie in `leader`, and a model's promises beside that model.

The tables in the first comments of `node`, `device` and `cache` were not in the order of their imports. They are now, and are enforced.

## One entrance and one exit

| Option | Verdict |
|---|---|
| `reveal` makes slots plain in place, as `fetch` did | A reply is a slice of a socket's buffer, so that copies it, and computes each checksum again. Gathered reads did neither, and would have become slower |
| One function for slots, and another for gathered blocks | No copy, but a cipher would again have two places |
| A node's reply is an opaque type, which only `reveal` opens | Decoding, comparing and examining pieces all need the stored bytes. It would have needed as many ways out as there are now |
| **`reveal` checks, and leaves the signature in the tag** | Chosen. `Revealed` removes it when the tag is asked for |

So a single read of signed slots has lost a copy and a checksum of each slot, and a gathered read has gained one small vector. Neither has
been timed. A test asserts that a block has the same address before `protect` and after `reveal`.

We had hoped for types with no other constructor. That failed on three kinds of bytes that a client gets without any node: fragments, the
cached copy of a write, and the answer to a forwarded read. A refit also stores bitmaps, marks and unchanged slots. So each type has one
named way in, which Clippy refuses without a stated reason. There are three uses of one and one of the other, outside tests.

A cipher will need a buffer of its own in `reveal`, which owns its bytes for that reason. It must also reach `reveal_tag`, since a replay
fetches tags alone. The notes of a credit are not slots of a volume, and do not pass here.

Two small things changed on the way. A read of a squeezed, unsigned extent now fails at the mark of a lost slot, as other reads did. A refit
refuses an order that would change an extent's key.

## Generated code

A call is now sent as a `dyn Message`, and a controller is looked for by code that takes a `Question`, which has no type parameter. That code
returns boxed futures, because an `async fn` is compiled again in each crate that awaits it.

These are seconds of processor time for `cargo build -p weir` without incremental state, once each, on a machine with a load of about 100.
Crates that the change hardly touches moved by up to 7%, which is the noise.

| | Before | After |
|---|---|---|
| `api` | 101 | 67 |
| `gateway` | 105 | 85 |
| `weir` | 136 | 119 |
| `directory` | 40 | 30 |
| `engine` | 117 | 114 |
| `controller` | 72 | 74 |
| `rpc` and all that imports it | 862 | 790 |
| Code in the program, MB | 67.2 | 60.7 |

We had expected more in the engine, but it reaches its controller through few calls. What is left is spread thin: no function has over 2% of
the code. The controller's `Dispatcher::answer` still has 358 instances, with 0.4%.

## Replaced tests

`gateway/tests/floors.rs` is replaced by `every_crate_and_module_imports_one_way` in `weir-imports`. That holds the same folders, with their tests,
to the same tables, and also finds `super::super::`. The old one let a folder use a file beside it only if that file used no
folder. The new one follows such a file, and refuses it if it leads upwards or back. Two further tests show that it notices each kind of fault.

The signer's two tests called `make_plain` and `plain_tag_of`, which are gone. They make the same assertions through `reveal`.
