# A forced attach fenced nobody, and an attach landed after its detach

Independent tests of the API found this at 4c34823a.

**Cause.** Any attachment with the key passed for the request's work, whatever the mode. A detach that found nothing left the revision.

**Fix.** `DetachOthers` ends the others in one step. Replacing the attachment was rejected, since its guest may be running. Every detach raises the revision, so callers must read it again. A late request without guards is still carried out.

**Test.** `real::api::one_step` covers it.
