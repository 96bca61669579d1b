# A stalled backup stored its packs again at each try

**Who found it.** An independent test of backups at f55d3587. 0.4.0 has it too.

**How it showed.** While a target refused one pack, each try stored up to seven later ones under new names. 23 MiB of data kept 128 MiB after 40 s, also once the backup had succeeded. In a nearly full folder they took the room of another volume's backup.

**The cause.** Each try draws new serials, and the saved progress covers only the sections before the one that fails.

**The fix.** A try that fails removes the packs that it has begun and that no progress of its own can name. Nobody else knows their serials, so that needs no further proof. Our first attempt removed them at once, and the uploads that it had dropped arrived afterwards. It now waits for each, for up to 5 s. A backup that has taken several tries also removes, once its table stands, each of its packs that the table lacks. That covers a mover that has died.

**Other options.** A serial that follows from the contents would make a repeat overwrite its own pack, but two releases may compress differently, and a table has each pack's length. To save the sections beyond the gap would spare the link too, but changes what the progress means to a mover of 0.4.0.

**What it costs.** A repeated backup makes one more list. The later packs are still sent at each try.

**The test** is `a_backup_whose_target_refuses_one_pack_does_not_store_the_others_again_and_again`.
