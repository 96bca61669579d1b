# A repeated PUT confirmed the clone of another snapshot

An independent test of the API found this at 4c34823a. A snapshot was cloned, deleted and taken again. A `PUT` of the same clone got 200, though the clone had the former snapshot's bytes.

**Cause.** A clone records only the name of its origin, and a repeat was recognised by that. A source volume that had been made again, or had got its name by a rename, passed in the same way.

**Fix.** Recording the origin's identifier would need a new format, and would not help existing clones. But a clone is made in its source's cell and gets a higher number there, so a source that is younger or elsewhere is another one.
An older volume can get the name by a rename, which therefore turns such origins into `former NAME@SNAPSHOT`. A source that has only been deleted still lets a repeat succeed.

An undeletion does the same, but spares the clones that the tree of versions shows to be the volume's own. If a flattening has cut that tie, a repeat is refused although it has worked.

**Cost.** A repeat looks the source up once more.

**Test.** `real::api::volumes::a_clone_is_not_taken_for_one_of_another_source_that_has_got_the_same_name`, and the test after it.
