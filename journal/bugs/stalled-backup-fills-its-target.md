# A stalled backup stores its packs again at each try

**Who found it.** An independent test of backups at f55d3587. 0.4.0 has it too. It is open, no fix has been tried, and it has no test.

**How it shows.** While a target refused one pack, each try stored up to seven later ones under new names. 23 MiB of data kept 128 MiB after 40 s, also once the backup had succeeded. In a nearly full folder they took the room of another volume's backup.

**The cause.** Each try draws new serials, and the saved progress covers only the sections before the one that fails. By reading, the surplus goes at the family's next deletion.

**A fix** would save the finished sections beyond the gap, or have a failing try remove the packs that no progress names.
