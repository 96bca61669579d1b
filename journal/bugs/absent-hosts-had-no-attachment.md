# The API called absent hosts unattached

**Who found it.** An independent test of clients at 7384e329.

**How it showed.** `GET volumes/V/clients` gave every absent client `is_attached: false`, so a platform could not tell whose guest was waiting.

**The cause.** The list left the attachment out, although the use has it.

**The fix** fills it in, and hides its token from those who may only look, as for connected clients. It costs nothing.

**The test** is `an_absent_host_is_listed_with_its_attachment_of_which_onlookers_see_no_token`.
