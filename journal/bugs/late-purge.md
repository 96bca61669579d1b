# A purge that had been called off destroyed a kept volume

An independent test of the API at ab93cc0d found this.
A guarded purge waited in a paused API server. The volume was used, and then deleted so as to be kept for a day. The old request purged it.

**Cause.** Once the volume had lost its name, the client took the request for a repeat, and finished it with `PurgeVolumes`, which has no revisions. It did the same after any refusal if the volume had been deleted meanwhile.

**Fix.** A guarded deletion purges only in the step that deletes. If the volume is kept, another request has deleted it, so this one is refused. A `PurgeVolumes` with revisions would do no more, since a deletion raises both and nothing shows them afterwards.

**Two smaller finds.** `--purge` worked through one cell's controllers, where a plain deletion is refused. `RemoveVolumes` is now refused there too, and a client that has come by way of the directory sends `RemoveFromCell`.
The repeat of a purge without `?id=` was advised to purge an earlier volume of that name. To answer 204 always would confirm a first purge of the kept volume that frees nothing, and to purge would destroy the wrong data.
The two histories left the same records, so one of them now leaves a mark. Before a purge, the command marks the kept volumes of that name as outlived, in every cell, and a purge by name passes over those. The mark takes the place of the number of the call that gave the name, which no release reads of a deleted volume.
That costs a purge one question to each cell, and up to 2 s if one is silent. That cell's namesake then has a repeat refused as before. The test is `a_purge_without_an_id_can_be_repeated_while_an_older_namesake_is_kept`.

**Tests.** They are `real::api::late_requests::a_late_purge_spares_a_volume_that_has_been_deleted_and_kept`, and the two of purges in `real::api::one_step`.
